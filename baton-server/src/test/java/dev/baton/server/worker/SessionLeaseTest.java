package dev.baton.server.worker;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.Limits;
import org.junit.jupiter.api.Test;

class SessionLeaseTest {
  private final SessionLease lease = new SessionLease(0);
  private long nowNanos;

  @Test
  void survivesDelayedPongs() {
    for (int tick = 0; tick < 100; tick++) {
      long ping = runTicks(1);
      assertThat(lease.isExpired(nowNanos)).isFalse();
      lease.recordPong(ping - 4, nowNanos);
    }
  }

  @Test
  void expiresAfterDurationWithoutPong() {
    runTicks(6);
    assertThat(lease.isExpired(nowNanos)).isFalse();

    runTicks(1);
    assertThat(lease.isExpired(nowNanos)).isTrue();
  }

  @Test
  void ignoresRepeatedAndUnsolicitedPongs() {
    long ping = runTicks(1);
    lease.recordPong(ping, nowNanos);
    runTicks(7);

    lease.recordPong(ping, nowNanos);
    lease.recordPong(1_000, nowNanos);

    assertThat(lease.isExpired(nowNanos)).isTrue();
  }

  @Test
  void restartsAfterStallOfServer() {
    runTicks(5);
    nowNanos += SECONDS.toNanos(90);

    runTicks(7);
    assertThat(lease.isExpired(nowNanos)).isFalse();

    runTicks(1);
    assertThat(lease.isExpired(nowNanos)).isTrue();
  }

  @Test
  void allowsForLargeFrameUntilLaterPingIsAnswered() {
    lease.recordSentFrame(Limits.MAX_HISTORY_BYTES);
    long ping = runTicks(20);
    assertThat(lease.isExpired(nowNanos)).isFalse();

    lease.recordPong(ping, nowNanos);
    runTicks(7);

    assertThat(lease.isExpired(nowNanos)).isTrue();
  }

  @Test
  void pingsIdleSessionOncePerSecondUntilNextMessage() {
    runAnsweredTicks(20);
    assertThat(runAnsweredTicks(40)).isEqualTo(10);

    lease.recordActivity();

    assertThat(runAnsweredTicks(20)).isEqualTo(20);
  }

  @Test
  void expiresIdleSessionWithUnansweredPing() {
    runAnsweredTicks(23);

    for (int tick = 0; tick < 7; tick++) {
      assertThat(lease.trySkipPing(nowNanos)).isFalse();
      runTicks(1);
    }

    assertThat(lease.isExpired(nowNanos)).isTrue();
  }

  /** Returns the number of pings. */
  private int runAnsweredTicks(int tickCount) {
    int pingCount = 0;
    for (int tick = 0; tick < tickCount; tick++) {
      nowNanos += SessionLease.PING_INTERVAL.toNanos();
      if (!lease.trySkipPing(nowNanos)) {
        long ping = lease.createPing(nowNanos);
        assertThat(lease.isExpired(nowNanos)).isFalse();
        lease.recordPong(ping, nowNanos);
        pingCount++;
      }
    }
    return pingCount;
  }

  /** Returns the last ping. */
  private long runTicks(int tickCount) {
    long ping = 0;
    for (int tick = 0; tick < tickCount; tick++) {
      nowNanos += SessionLease.PING_INTERVAL.toNanos();
      ping = lease.createPing(nowNanos);
    }
    return ping;
  }
}
