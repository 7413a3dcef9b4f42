package dev.baton.sdk.plan;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.baton.protocol.plan.PlanParser;
import dev.baton.sdk.JsonPayload;
import dev.baton.sdk.TaskContext;
import dev.baton.sdk.TaskDefinition;
import java.util.List;

/** Runs the steps that the task's input lists. */
public final class PlanTask implements TaskDefinition<JsonPayload, PlanTask.Result> {
  public static final int VERSION = 1;

  /**
   * The frame of {@link #run} retains the input until that method is compiled, so for a worker's
   * first few hundred plans. The input counts if it is large enough for those to matter.
   */
  private static final int MAX_UNCOUNTED_INPUT_BYTES = 64 << 10;

  /** The result of a completed plan. */
  public record Result(@JsonProperty("declined_steps") List<String> declinedSteps) {}

  @Override
  public Result run(TaskContext context, JsonPayload input) {
    int inputBytes = input.bytes().size();
    int countedBytes = inputBytes > MAX_UNCOUNTED_INPUT_BYTES ? inputBytes : 0;
    return new PlanRun(context, PlanParser.parsePlan(input.bytes()), countedBytes).runStages();
  }
}
