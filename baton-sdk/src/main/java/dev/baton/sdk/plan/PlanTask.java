package dev.baton.sdk.plan;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.baton.protocol.plan.PlanParser;
import dev.baton.sdk.JsonPayload;
import dev.baton.sdk.TaskContext;
import dev.baton.sdk.runtime.PlanDefinition;
import dev.baton.sdk.runtime.ResumableCode;
import java.util.List;

/** Runs the steps that the task's input lists. */
public final class PlanTask implements PlanDefinition {
  public static final int VERSION = 1;

  /** The result of a completed plan. */
  public record Result(@JsonProperty("declined_steps") List<String> declinedSteps) {}

  @Override
  public ResumableCode run(TaskContext context, JsonPayload input) {
    return new PlanRun(context, PlanParser.parsePlan(input.bytes()));
  }
}
