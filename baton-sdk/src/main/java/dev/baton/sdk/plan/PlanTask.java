package dev.baton.sdk.plan;

import dev.baton.sdk.JsonPayload;
import org.jspecify.annotations.Nullable;
import dev.baton.protocol.plan.PlanParser;
import dev.baton.sdk.TaskContext;
import dev.baton.sdk.TaskDefinition;

/** Runs the steps that the task's input lists. */
public final class PlanTask implements TaskDefinition<JsonPayload, @Nullable Void> {
  public static final int VERSION = 1;

  @Override
  public @Nullable Void run(TaskContext context, JsonPayload input) {
    new PlanRun(context, PlanParser.parsePlan(input.bytes())).runStages();
    return null;
  }
}
