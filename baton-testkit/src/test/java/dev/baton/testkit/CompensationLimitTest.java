package dev.baton.testkit;

import static dev.baton.protocol.TaskState.TASK_STATE_CANCELLED;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.Limits;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A task at its step or history limit sends only what it can reverse, and can reverse it. */
class CompensationLimitTest extends EnvironmentFixture {
  private static final String PADDING = "x".repeat(Limits.MAX_PAYLOAD_BYTES - 100);
  private static final int EXCESSIVE_STEP_COUNT = Limits.MAX_HISTORY_BYTES / PADDING.length() + 3;

  /**
   * Starts a plan that repeats {@code stepFormat}, whose effect has a reply of the maximum size.
   */
  private TestTask startPlanWithLargeReplies(String stepFormat) {
    provider.stubReply(
        "POST /seat", StubReply.succeedWith(Map.of("id", "seat-1", "padding", PADDING)));
    return startPlan(
        IntStream.range(0, EXCESSIVE_STEP_COUNT)
            .mapToObj(stepFormat::formatted)
            .collect(Collectors.joining(",", "{\"steps\": [", "]}")));
  }

  private void cancelAtLimit(TestTask task, int limit) {
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_SUSPENDED);
    assertThat(task.getReason()).contains("limit of " + limit);
    task.cancel();
    task.retry();
    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_CANCELLED);
  }

  @Test
  void compensatesAtTheStepLimit() {
    TestTask task =
        startTask(
            (context, input) -> {
              context.runEffect("seat", createCompensatedRequest("seat"));
              context.awaitAll(
                  IntStream.range(1, Limits.MAX_STEP_COUNT)
                      .mapToObj(index -> context.startSleep("s" + index, Duration.ZERO))
                      .toList());
              return context.runEffect("room", createRequest("room"));
            });

    cancelAtLimit(task, Limits.MAX_STEP_COUNT);

    assertThat(listAppliedEffects()).containsExactly("POST /seat", "DELETE /seat-1");
  }

  @Test
  void compensatesAtTheHistoryLimit() {
    TestTask task =
        startTask(
            (context, input) -> {
              context.runEffect("seat", createCompensatedRequest("seat"));
              for (int index = 0; index < EXCESSIVE_STEP_COUNT; index++) {
                context.runLocalStep("s" + index, String.class, () -> PADDING);
              }
              return input;
            });

    cancelAtLimit(task, Limits.MAX_HISTORY_BYTES);

    assertThat(listAppliedEffects()).containsExactly("POST /seat", "DELETE /seat-1");
  }

  @Test
  void planStopsAtTheHistoryLimitAndReversesEveryEffect() {
    TestTask task =
        startPlanWithLargeReplies(
            """
        {"name": "s%1$d", "effect": {"provider": "shop", "path": "/seat"},
         "compensation": {"provider": "shop", "method": "DELETE", "path": "/{id}",
                          "path_values": {"id": {"step": "s%1$d", "pointer": "/id"}}}}
        """);

    cancelAtLimit(task, Limits.MAX_HISTORY_BYTES);

    int holdCount = Collections.frequency(listAppliedEffects(), "POST /seat");
    assertThat(holdCount).isEqualTo(Limits.MAX_HISTORY_BYTES / PADDING.length());
    assertThat(listAppliedEffects()).filteredOn("DELETE /seat-1"::equals).hasSize(holdCount);
  }

  @Test
  void planThatReadsNoReplyContinuesWithoutSavingThem() {
    TestTask task =
        startPlanWithLargeReplies(
            """
        {"name": "s%d", "effect": {"provider": "shop", "path": "/seat"}}
        """);

    assertThat(task.awaitStop()).isEqualTo(TASK_STATE_COMPLETED);
    assertThat(task.exportHistory().length).isLessThan(Limits.MAX_HISTORY_BYTES);
  }
}
