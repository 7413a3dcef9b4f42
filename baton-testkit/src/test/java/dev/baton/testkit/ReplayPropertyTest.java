package dev.baton.testkit;

import static dev.baton.protocol.TaskState.TASK_STATE_COMPENSATION_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static dev.baton.protocol.TaskState.TASK_STATE_FAILED;
import static dev.baton.protocol.TaskState.TASK_STATE_RUNNING;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.baton.protocol.TaskState;
import dev.baton.sdk.EffectRequest;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random programs send the same requests and end alike, wherever they are evicted or moved. */
@Timeout(60)
class ReplayPropertyTest {
  private static final Duration CALL_LATENCY = Duration.ofSeconds(20);
  private static final Duration FAULT_INTERVAL = Duration.ofSeconds(10);
  private static final int MAX_INTERVAL_COUNT = 1_000;

  record Observation(
      List<String> requests,
      List<String> stepNames,
      TaskState state,
      String ending,
      int localRunCount) {}

  static LongStream listSeeds() {
    return new Random(26).longs(60);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void replayChangesNothing(long seed) {
    var runCount = new AtomicInteger();
    Observation expected = observeProgram(seed, runCount, environment -> {});
    int undisturbedRunCount = runCount.getAndSet(0);
    var random = new Random(seed);
    Consumer<TaskTestEnvironment> randomFault =
        environment -> {
          switch (random.nextInt(5)) {
            case 0 -> environment.evictTasks();
            case 1 -> environment.forceTakeover();
            case 2 -> environment.reconnectWorker();
            default -> {}
          }
        };

    assertThat(observeProgram(seed, runCount, TaskTestEnvironment::evictTasks)).isEqualTo(expected);
    if (!expected.requests().isEmpty()) {
      assertThat(runCount).as("runs after evictions").hasValueGreaterThan(undisturbedRunCount);
    }
    assertThat(observeProgram(seed, runCount, TaskTestEnvironment::forceTakeover))
        .isEqualTo(expected);
    assertThat(observeProgram(seed, runCount, TaskTestEnvironment::forceTakeoverAtEveryStep))
        .isEqualTo(expected);
    assertThat(observeProgram(seed, runCount, randomFault)).isEqualTo(expected);
    assertThat(observeProgram(seed, runCount, TaskTestEnvironment::reconnectWorker))
        .isEqualTo(expected);
  }

  @Test
  void reconnectedWorkerReplaysNoUnchangedTask() {
    var runCount = new AtomicInteger();
    try (var environment = new TaskTestEnvironment()) {
      addProvider(environment, new Random(0));
      environment.deployTaskType(
          "test",
          1,
          Integer.class,
          (context, input) -> {
            runCount.incrementAndGet();
            context.sleep("delay", CALL_LATENCY);
            context.awaitSignal("approval", Void.class, null);
            return context
                .startEffect("echo", EffectRequest.post("shop", "/echo", input, Integer.class))
                .get();
          });
      TestTask task = environment.startTask("task-1", "test", 7);

      environment.reconnectWorker();
      environment.advanceTime(CALL_LATENCY.plus(FAULT_INTERVAL));
      environment.reconnectWorker();
      task.sendSignal("approval", 0);
      environment.reconnectWorker();

      assertThat(task.awaitResult(Integer.class)).isEqualTo(7);
      assertThat(runCount).hasValue(1);
    }
  }

  private static Observation observeProgram(
      long seed, AtomicInteger runCount, Consumer<TaskTestEnvironment> fault) {
    try (var environment = new TaskTestEnvironment()) {
      StubProvider provider = addProvider(environment, new Random(seed));
      var localRunCount = new AtomicInteger();
      environment.deployTaskType(
          "test",
          1,
          Long.class,
          (context, input) -> {
            runCount.incrementAndGet();
            return new RandomProgram(context, input, localRunCount::incrementAndGet).runProgram();
          });
      TestTask task = environment.startTask("task-1", "test", seed);
      if (task.getState() == TASK_STATE_RUNNING) {
        task.sendSignal("schedule", RandomProgram.SCHEDULE);
      }
      var finalStates = Set.of(TASK_STATE_COMPLETED, TASK_STATE_FAILED);
      for (int count = 0; !finalStates.contains(task.getState()); count++) {
        assertThat(count).as("intervals of %s", task).isLessThan(MAX_INTERVAL_COUNT);
        if (task.getState() == TASK_STATE_COMPENSATION_FAILED) {
          task.retry();
        }
        fault.accept(environment);
        environment.advanceTime(FAULT_INTERVAL);
      }
      return new Observation(
          provider.getReceivedCalls().stream()
              .map(call -> call.getRequestLine() + " " + call.readBody(JsonNode.class))
              .toList(),
          task.getStepNames(),
          task.getState(),
          task.getState() == TASK_STATE_COMPLETED
              ? task.awaitResult(String.class)
              : task.getReason(),
          localRunCount.get());
    }
  }

  private static StubProvider addProvider(TaskTestEnvironment environment, Random random) {
    StubReply decline = EnvironmentFixture.DECLINE.withLatency(CALL_LATENCY);
    Function<StubCall, StubReply> echo =
        call -> StubReply.succeedWith(call.readBody(Integer.class)).withLatency(CALL_LATENCY);
    return environment
        .addProvider("shop", ProviderGuarantee.NONE)
        .stubReply("POST /echo", echo)
        .stubReply("POST /slow", StubReply.succeedWith(0).withLatency(CALL_LATENCY.multipliedBy(2)))
        .stubReply("POST /list", StubReply.succeedWith(0).withLatency(CALL_LATENCY))
        .stubReply("POST /decline", decline)
        .stubReply("POST /refund", call -> random.nextInt(3) == 0 ? decline : echo.apply(call));
  }
}
