package dev.baton.gateway.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.baton.core.port.DelayMeter;
import io.netty.util.concurrent.Future;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Measures the round trip to an endpoint with TCP handshakes, which do not depend on how long its
 * requests take. It probes only while replies are unusually late, or on request. Apart from {@link
 * #findDelayMillis} and {@link #isPathStalled}, it is confined to its event loop.
 */
final class PathMonitor {
  private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(450);
  private static final long MAX_MEASUREMENT_AGE_NANOS = SECONDS.toNanos(1);
  private static final long LAG_MARGIN_NANOS = MILLISECONDS.toNanos(100);
  private static final long FIRST_PROBE_WAIT_NANOS = MILLISECONDS.toNanos(300);
  private static final long HANDSHAKE_MARGIN_NANOS = MILLISECONDS.toNanos(50);

  /** Outlasts the handovers of a server whose path is slow. */
  private static final long MAX_STALL_NANOS = SECONDS.toNanos(2);

  private static final int SMOOTHING_DIVISOR = 100;

  private final Supplier<@Nullable Future<?>> startHandshake;
  private final LongSupplier connectNanos;
  private volatile DelayMeter handshakes = new DelayMeter();
  private volatile long lastProbeNanos = System.nanoTime() - 2 * MAX_MEASUREMENT_AGE_NANOS;
  private volatile long measuredFromNanos;
  private volatile long stalledFromNanos;
  private volatile boolean isSuspected;
  private long lastHandshakeNanos;
  private long probeCount;
  private long lastRequestNanos = System.nanoTime();

  /** No request after this time has a reply. */
  private long answeredUntilNanos = lastRequestNanos;

  private long usualLagNanos = 4 * LAG_MARGIN_NANOS;

  /**
   * {@code startHandshake} returns null while the endpoint's address is unknown. {@code
   * connectNanos} returns the time that the latest connection took to open.
   */
  PathMonitor(Supplier<@Nullable Future<?>> startHandshake, LongSupplier connectNanos) {
    this.connectNanos = connectNanos;
    this.startHandshake = startHandshake;
  }

  void recordRequest(long nowNanos) {
    if (answeredUntilNanos == lastRequestNanos) {
      answeredUntilNanos = nowNanos - 1;
    }
    lastRequestNanos = nowNanos;
  }

  void recordResult(long requestedAtNanos) {
    answeredUntilNanos += Math.max(0, requestedAtNanos - answeredUntilNanos);
  }

  /** Must be called about ten times a second. */
  void probeIfDue(boolean isRequested, long nowNanos) {
    boolean areRepliesLate = false;
    if (answeredUntilNanos != lastRequestNanos) {
      long lagNanos = nowNanos - answeredUntilNanos;
      areRepliesLate = lagNanos > 2 * usualLagNanos + LAG_MARGIN_NANOS;
      usualLagNanos += (lagNanos - usualLagNanos) / SMOOTHING_DIVISOR;
    }
    if ((isRequested || areRepliesLate) && nowNanos - lastProbeNanos >= PROBE_INTERVAL_NANOS) {
      startProbe(nowNanos);
    }
    if (!areRepliesLate) {
      isSuspected = false;
    }
  }

  /**
   * Returns whether replies are late and a handshake is too. A request that is written now would
   * wait in TCP's retransmissions, while an unwritten one can move to another region.
   */
  boolean isPathStalled(long nowNanos) {
    return isSuspected
        && nowNanos - stalledFromNanos >= 0
        && nowNanos - stalledFromNanos < MAX_STALL_NANOS;
  }

  /** Returns nothing without a recent probe, and while the first one is young and unanswered. */
  OptionalLong findDelayMillis(long nowNanos) {
    return nowNanos - lastProbeNanos > MAX_MEASUREMENT_AGE_NANOS || nowNanos - measuredFromNanos < 0
        ? OptionalLong.empty()
        : OptionalLong.of(handshakes.getDelayMillis(nowNanos));
  }

  private void startProbe(long nowNanos) {
    Future<?> handshake = startHandshake.get();
    if (handshake == null) {
      return;
    }
    if (nowNanos - lastProbeNanos > MAX_MEASUREMENT_AGE_NANOS) {
      handshakes = new DelayMeter();
      measuredFromNanos = nowNanos + FIRST_PROBE_WAIT_NANOS;
    }
    if (!isSuspected) {
      long usualNanos = Math.max(lastHandshakeNanos, connectNanos.getAsLong());
      stalledFromNanos = nowNanos + 2 * usualNanos + HANDSHAKE_MARGIN_NANOS;
      isSuspected = true;
    }
    lastProbeNanos = nowNanos;
    long id = ++probeCount;
    DelayMeter meter = handshakes;
    meter.recordRequest(id, nowNanos);
    // A refusal takes one round trip too.
    var _ =
        handshake.addListener(
            _ -> {
              meter.recordReply(id, System.nanoTime());
              measuredFromNanos = nowNanos;
              isSuspected = false;
              lastHandshakeNanos = handshake.isSuccess() ? System.nanoTime() - nowNanos : 0;
            });
  }
}
