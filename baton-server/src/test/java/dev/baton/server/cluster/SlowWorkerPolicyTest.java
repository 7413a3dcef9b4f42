package dev.baton.server.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.WorkerSession;
import dev.baton.protocol.Hello;
import dev.baton.protocol.ServerMessage;
import dev.baton.protocol.TaskType;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SlowWorkerPolicyTest {
  private record Worker(String name, String typeName) implements WorkerSession {
    @Override
    public Hello getHello() {
      return Hello.newBuilder().addTaskTypes(TaskType.newBuilder().setName(typeName)).build();
    }

    @Override
    public void sendMessage(ServerMessage message) {}
  }

  private static final Worker FIRST = new Worker("first", "trip");
  private static final Worker SECOND = new Worker("second", "trip");

  private final SlowWorkerPolicy policy = new SlowWorkerPolicy();
  private long nowNanos;

  @Test
  void excludesSlowWorkerUntilItHasBeenFastForFiveSeconds() {
    recordForSeconds(2, Map.of(FIRST, 600L, SECOND, 5L));
    assertThat(policy.listSlowWorkers()).containsExactly(FIRST);
    assertThat(policy.findRegionDelayMillis()).hasValue(5);

    recordForSeconds(8, Map.of(FIRST, 5L, SECOND, 5L));
    assertThat(policy.listSlowWorkers()).containsExactly(FIRST);
    recordForSeconds(2, Map.of(FIRST, 5L, SECOND, 5L));
    assertThat(policy.listSlowWorkers()).isEmpty();
  }

  @Test
  void reportsTheRegionAsSlowIfTheOtherWorkersAreBusy() {
    recordForSeconds(5, Map.of(FIRST, 2_000L, SECOND, 300L));
    assertThat(policy.listSlowWorkers()).isEmpty();
    assertThat(policy.findRegionDelayMillis()).hasValue(300);
  }

  @Test
  void comparesOnlyWorkersOfTheSameTaskType() {
    recordForSeconds(5, Map.of(FIRST, 600L, new Worker("other", "refund"), 5L));
    assertThat(policy.listSlowWorkers()).isEmpty();
    assertThat(policy.findRegionDelayMillis()).hasValue(600);
  }

  private void recordForSeconds(int seconds, Map<WorkerSession, Long> delayMillis) {
    for (int tick = 0; tick < 10 * seconds; tick++) {
      nowNanos += MILLISECONDS.toNanos(100);
      policy.recordDelays(delayMillis, nowNanos);
    }
  }
}
