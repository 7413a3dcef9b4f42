package dev.baton.gateway.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.netty.util.concurrent.Promise;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PathMonitorTest {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(250);

  private final PathMonitor monitor =
      new PathMonitor(this::startUnansweredHandshake, () -> MILLISECONDS.toNanos(20));
  private final List<Promise<Void>> handshakes = new ArrayList<>();
  private long nowNanos = System.nanoTime();

  @Test
  void probesOnlyOnceRepliesAreLaterThanUsual() {
    sendRequests(200, /* areAnswered= */ true);
    assertThat(handshakes).isEmpty();
    assertThat(monitor.findDelayMillis(nowNanos)).isEmpty();

    sendRequests(8, /* areAnswered= */ false);
    assertThat(monitor.findDelayMillis(nowNanos).orElseThrow()).isGreaterThanOrEqualTo(1_000);
  }

  @Test
  void probesOnRequestWithoutAnyCall() {
    monitor.probeIfDue(/* isRequested= */ true, nowNanos);
    assertThat(monitor.findDelayMillis(nowNanos + 2 * TICK_NANOS)).hasValue(500);
  }

  @Test
  void reportsStallFromAnOverdueHandshakeUntilItsAnswer() {
    sendUnansweredRequestsUntilProbe();
    assertThat(monitor.isPathStalled(nowNanos)).isFalse();
    assertThat(monitor.isPathStalled(nowNanos + TICK_NANOS)).isTrue();

    var _ = handshakes.getLast().setSuccess(null);
    assertThat(monitor.isPathStalled(nowNanos + TICK_NANOS)).isFalse();
  }

  @Test
  void endsStallAfterTwoSeconds() {
    sendUnansweredRequestsUntilProbe();
    sendRequests(4, /* areAnswered= */ false);
    assertThat(monitor.isPathStalled(nowNanos)).isTrue();

    sendRequests(5, /* areAnswered= */ false);
    assertThat(monitor.isPathStalled(nowNanos)).isFalse();
  }

  @Test
  void reportsNoStallForUnansweredHandshakeWhileRepliesArrive() {
    sendRequests(200, /* areAnswered= */ true);
    monitor.probeIfDue(/* isRequested= */ true, nowNanos);
    assertThat(monitor.isPathStalled(nowNanos + TICK_NANOS)).isFalse();
  }

  private void sendUnansweredRequestsUntilProbe() {
    sendRequests(200, /* areAnswered= */ true);
    while (handshakes.isEmpty()) {
      sendRequests(1, /* areAnswered= */ false);
    }
  }

  private void sendRequests(int requestCount, boolean areAnswered) {
    for (int index = 0; index < requestCount; index++) {
      long previousRequestNanos = nowNanos;
      nowNanos += TICK_NANOS;
      monitor.recordRequest(nowNanos);
      if (areAnswered) {
        monitor.recordResult(previousRequestNanos);
      }
      monitor.probeIfDue(/* isRequested= */ false, nowNanos);
    }
  }

  private Future<?> startUnansweredHandshake() {
    handshakes.add(ImmediateEventExecutor.INSTANCE.newPromise());
    return handshakes.getLast();
  }
}
