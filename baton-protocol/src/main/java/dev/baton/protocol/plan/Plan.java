package dev.baton.protocol.plan;

import dev.baton.protocol.ProviderRequest;
import dev.baton.protocol.StepRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * A validated plan.
 *
 * @param stages run in order; the steps of one stage run in parallel
 * @param referencedStepNames the steps whose results later requests use
 */
public record Plan(
    boolean continueOnDecline, List<List<PlanStep>> stages, Set<String> referencedStepNames) {
  /** The name of the task type. */
  public static final String TASK_TYPE = "plan";

  /** A request that a plan may send, with a sample in place of each value of an earlier reply. */
  public record PlannedRequest(String stepName, ProviderRequest request, boolean isEffect) {}

  /** Lists the requests of all effects, queries and compensations, for validation. */
  public List<PlannedRequest> listRequests() {
    List<PlannedRequest> requests = new ArrayList<>();
    for (List<PlanStep> stage : stages) {
      for (PlanStep step : stage) {
        if (step instanceof PlanStep.Call call) {
          requests.add(
              new PlannedRequest(call.name(), call.request().createSample(), call.isEffect()));
          if (call.compensation() != null) {
            String name = StepRules.deriveCompensationName(call.name(), 1);
            requests.add(new PlannedRequest(name, call.compensation().createSample(), true));
          }
        }
      }
    }
    return requests;
  }
}
