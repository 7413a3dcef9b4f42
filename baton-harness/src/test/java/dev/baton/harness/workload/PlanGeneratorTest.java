package dev.baton.harness.workload;

import static dev.baton.harness.workload.TaskPlan.StepKind.CALL;
import static dev.baton.harness.workload.TaskPlan.StepKind.PARALLEL_CALL;
import static dev.baton.harness.workload.TaskPlan.StepKind.SIGNAL;
import static dev.baton.harness.workload.TaskPlan.StepKind.SLEEP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.baton.harness.workload.TaskPlan.StepKind;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToDoubleBiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PlanGeneratorTest {
  private static final WorkloadSettings ZIMLO = Settings.createDefaults(WorkloadSettings.class);

  private final PlanGenerator generator =
      new PlanGenerator(ZIMLO, ProviderSettings.createZimloProviders(), new SplittableRandom(1));

  @Test
  void defaultsAreTheZimloWorkload() {
    assertThat(ZIMLO.computeCallsPerSecond()).isEqualTo(30_000);
    assertThat(ZIMLO.preloadedTaskCount()).isEqualTo(400_000);
    assertThat(ZIMLO.statusReadsPerSecond()).isEqualTo(8000);
  }

  @Test
  void rejectsSettingOutsideItsRange() {
    assertThatThrownBy(() -> new WorkloadSettings.CallCount(5, 15, 40))
        .hasMessage("max=40, expected a value in [1..31]");
  }

  @Test
  void plansHaveConfiguredMixAndDuration() {
    List<TaskPlan> plans = Stream.generate(generator::drawPlan).limit(20_000).toList();

    assertThat(computeMeanCount(plans, CALL) + computeMeanCount(plans, PARALLEL_CALL))
        .isCloseTo(15, withinPercentage(2));
    assertThat(computeMeanCount(plans, PARALLEL_CALL)).isCloseTo(3, withinPercentage(2));
    assertThat(computeMeanCount(plans, SLEEP)).isCloseTo(3, withinPercentage(2));
    assertThat(computeMeanCount(plans, SIGNAL)).isCloseTo(1.5, withinPercentage(2));
    assertThat(computeMeanSum(plans, PlanGeneratorTest::getStepSeconds))
        .isCloseTo(200, withinPercentage(2));
    assertThat(
            computeMeanSum(
                plans,
                (plan, step) -> plan.isCall(step) && plan.getProviderIndex(step) == 0 ? 1 : 0))
        .isCloseTo(7.5, withinPercentage(2));
  }

  @Test
  void preloadedTasksCallAtSteadyStateRate() {
    int callCount = 0;
    int taskCount = ZIMLO.preloadedTaskCount() / 10;
    for (int index = 0; index < taskCount; index++) {
      TaskPlan plan = generator.drawPartlyFinishedPlan();
      callCount += countCallsBetween(plan, 0, 5, 15);
    }
    for (int index = 0; index < 15 * 200; index++) {
      callCount += countCallsBetween(generator.drawPlan(), index / 200.0, 5, 15);
    }

    assertThat(callCount / 10.0).isCloseTo(ZIMLO.computeCallsPerSecond() / 10, withinPercentage(4));
  }

  @Test
  void payloadsAreDistinctJsonOfRequestedSize() throws IOException {
    var template = new PayloadTemplate(1000);

    JsonNode first = new ObjectMapper().readTree(template.createPayload(0xabc));
    JsonNode second = new ObjectMapper().readTree(template.createPayload(0xabd));

    assertThat(first.get("reference").asText()).isEqualTo("0000000000000abc");
    assertThat((Object) first.get("items")).isNotEqualTo(second.get("items"));
    assertThat(template.createPayload(0xabc))
        .hasSizeBetween(880, 1000)
        .isEqualTo(template.createPayload(0xabc));
  }

  private static int countCallsBetween(
      TaskPlan plan, double startSeconds, double fromSeconds, double toSeconds) {
    int callCount = 0;
    double endSeconds = startSeconds;
    for (int step = 0; step < plan.getStepCount(); step++) {
      endSeconds += getStepSeconds(plan, step);
      callCount += plan.isCall(step) && endSeconds >= fromSeconds && endSeconds < toSeconds ? 1 : 0;
    }
    return callCount;
  }

  private static double getStepSeconds(TaskPlan plan, int step) {
    return switch (plan.getKind(step)) {
      case CALL -> 1;
      case PARALLEL_CALL -> 0;
      case SLEEP, SIGNAL -> plan.getWaitMillis(step) / 1000.0;
    };
  }

  private static double computeMeanCount(List<TaskPlan> plans, StepKind kind) {
    return computeMeanSum(plans, (plan, step) -> plan.getKind(step) == kind ? 1 : 0);
  }

  private static double computeMeanSum(
      List<TaskPlan> plans, ToDoubleBiFunction<TaskPlan, Integer> stepValue) {
    return plans.stream()
        .mapToDouble(
            plan ->
                IntStream.range(0, plan.getStepCount())
                    .mapToDouble(step -> stepValue.applyAsDouble(plan, step))
                    .sum())
        .average()
        .orElseThrow();
  }
}
