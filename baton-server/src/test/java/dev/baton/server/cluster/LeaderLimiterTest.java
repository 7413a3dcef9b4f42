package dev.baton.server.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.NodeStatus;
import dev.baton.protocol.ServerLoad;
import dev.baton.protocol.StageDelay;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Pauses of the process, which raise its mean delays but not the standing ones. */
class LeaderLimiterTest {
  private final LeaderLimiter limiter = new LeaderLimiter(0);
  private long nowMillis;

  LeaderLimiterTest() {
    runTicks(50, 100, 0);
  }

  @Test
  void lowersLimitAfterThirdConsecutivePause() {
    runTicks(2, 250, 120);
    assertThat(limiter.findLimit()).isNull();

    runTicks(1, 250, 120);
    assertThat(limiter.findLimit()).isNotNull();
  }

  @Test
  void keepsShardsAfterLongPauseAndShortPause() {
    runTicks(1, 1_000, 450);
    runTicks(5, 100, 400);
    runTicks(1, 250, 400);
    runTicks(2, 100, 400);
    runTicks(20, 100, 0);

    assertThat(limiter.findLimit()).isNull();
  }

  private void runTicks(int tickCount, int intervalMillis, int meanSchedulingMillis) {
    for (int tick = 0; tick < tickCount; tick++) {
      nowMillis += intervalMillis;
      limiter.updateLimit(
          createServer("a", meanSchedulingMillis),
          List.of(createServer("b", 0), createServer("c", 0)),
          MILLISECONDS.toNanos(nowMillis));
    }
  }

  private static ServerState createServer(String region, int meanSchedulingMillis) {
    NodeStatus status =
        NodeStatus.newBuilder()
            .setReady(true)
            .putLeaderTerms(0, 1)
            .setLoad(
                ServerLoad.newBuilder()
                    .setScheduling(StageDelay.newBuilder().setMeanMillis(meanSchedulingMillis)))
            .build();
    return new ServerState(region + "1", region, status, 3, 1, /* evacuated= */ false, 0);
  }
}
