package dev.baton.protocol.plan;

import com.google.protobuf.ByteString;
import dev.baton.protocol.PlanStage;
import dev.baton.protocol.PlanStep;
import dev.baton.protocol.ProviderRequest;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.StepRules;
import dev.baton.protocol.TaskSpecification;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * A validated plan.
 *
 * @param stages run in order; the steps of one stage run in parallel
 * @param referencedStepNames the steps whose results later requests use
 * @param childRequests the requests of the plans that it runs as children
 */
public record Plan(
    boolean continueOnDecline,
    List<PlanStage> stages,
    Set<String> referencedStepNames,
    List<PlannedRequest> childRequests) {
  /** The name of the task type. */
  public static final String TASK_TYPE = "plan";

  /** A request that a plan may send, with a sample in place of each value of an earlier reply. */
  public record PlannedRequest(String stepName, ProviderRequest request, boolean isEffect) {}

  /**
   * If the task is a plan, validates its input with {@code planParser} and sets {@code
   * ignores_replies}: whether it runs the same whatever its successful replies contain.
   */
  public static void annotateSpecification(
      TaskSpecification.Builder specification, Function<ByteString, Plan> planParser) {
    if (specification.getType().equals(TASK_TYPE)) {
      Plan plan = planParser.apply(specification.getInput());
      specification.setIgnoresReplies(plan.referencedStepNames.isEmpty());
    }
  }

  /** Lists the requests of all effects, queries and compensations, for validation. */
  public List<PlannedRequest> listRequests() {
    List<PlannedRequest> requests = new ArrayList<>(childRequests);
    for (PlanStage stage : stages) {
      for (PlanStep step : stage.getStepsList()) {
        StepDefinition definition = step.getDefinition();
        if (definition.hasRequest()) {
          requests.add(
              new PlannedRequest(
                  definition.getName(),
                  RequestTemplate.ofCall(step).createSample(),
                  definition.getKind() == StepKind.STEP_KIND_EFFECT));
        }
        if (step.hasCompensation()) {
          String name = StepRules.deriveCompensationName(definition.getName(), 1);
          requests.add(
              new PlannedRequest(name, RequestTemplate.ofCompensation(step).createSample(), true));
        }
      }
    }
    return requests;
  }
}
