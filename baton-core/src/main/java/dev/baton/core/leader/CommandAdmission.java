package dev.baton.core.leader;

import static dev.baton.protocol.ResultCode.RESULT_CODE_OVERLOADED;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Iterables;
import dev.baton.core.admission.Allowance;
import dev.baton.core.admission.Resource;
import dev.baton.core.admission.ShardAdmission;
import dev.baton.core.admission.WorkClass;
import dev.baton.core.apply.CommandResults;
import dev.baton.core.state.TimerQueue.Timer;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.TaskSpecification;
import dev.baton.protocol.TaskType;
import org.jspecify.annotations.Nullable;

/** Admits a leader's commands by the server's allowance and the pressures of its own shard. */
record CommandAdmission(
    LeaderContext context, ShardAdmission limits, ReconciliationScheduler reconciliation) {
  /** Returns null if {@code command} is admitted, and counts it. */
  @Nullable CommandResult findRefusal(Command command, WorkerDirectory workers) {
    ProposalQueue proposals = context.proposals();
    Allowance allowance =
        context
            .getAllowance()
            .withPressure(Resource.QUEUED_COMMANDS, proposals.getQueuedBytes())
            .withPressure(
                Resource.COMMITS, NANOSECONDS.toMillis(proposals.getQueueingDelayNanos()));
    if (command.hasStartTask()) {
      TaskSpecification task = command.getStartTask().getSpecification();
      var type = TaskType.newBuilder().setName(task.getType()).setVersion(task.getTypeVersion());
      allowance =
          allowance
              .withPressure(Resource.WORKERS_OF_TYPE, workers.findQueueingDelayMillis(type.build()))
              .withPressure(Resource.LATE_TIMERS, measureTimerLatenessMillis())
              .withPressure(
                  Resource.PROVIDER_BACKLOG, reconciliation.getBacklogPercent(task.getType()));
    }
    return limits.tryAdmit(command, allowance, context.clock().getMillis())
        ? null
        : CommandResults.buildRejection(
            RESULT_CODE_OVERLOADED,
            "The leader of shard=%d %s.",
            context.settings().shard(),
            allowance.describeRefusal(WorkClass.classifyCommand(command)));
  }

  /**
   * Pacing keeps a backlog of timers out of the threads' queues, whose delay would otherwise stop
   * the starts. Returns 0 while the backlog's rate may grow, or if the timer is held.
   */
  private long measureTimerLatenessMillis() {
    if (context.getAllowance().getGrowthFactor(WorkClass.BACKLOG) >= 1) {
      return 0;
    }
    long nowMillis = context.clock().getMillis();
    Timer timer = Iterables.getFirst(context.state().getTimers().listDueTimers(nowMillis), null);
    return timer == null || context.state().areTimeoutsHeld(timer.getTask())
        ? 0
        : nowMillis - timer.getDueAtMillis();
  }
}
