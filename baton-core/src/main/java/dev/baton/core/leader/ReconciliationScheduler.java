package dev.baton.core.leader;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.ImmutableList;
import dev.baton.core.apply.CommandResults;
import dev.baton.core.leader.CallDispatcher.ProposedPermit;
import dev.baton.core.leader.WaitingCalls.Action;
import dev.baton.core.leader.WaitingCalls.Ticket;
import dev.baton.core.port.EffectGateway;
import dev.baton.core.port.ProviderPolicy;
import dev.baton.core.port.StatusQueryResult;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.Task;
import dev.baton.protocol.Command;
import dev.baton.protocol.GrantPermit;
import dev.baton.protocol.OpenStepRecord;
import dev.baton.protocol.ProviderRequest;
import dev.baton.protocol.ReportStatusQuery;
import dev.baton.protocol.StepResult;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Drives every call without an open attempt to an outcome, with further attempts where they are
 * safe and with status queries. Each provider has its own queues, so a backlog delays no other
 * provider.
 */
final class ReconciliationScheduler {
  private static final long TRANSFER_RECHECK_MILLIS = 20;
  private static final long CONFIGURATION_RECHECK_MILLIS = 10_000;

  /** Bounds a tick's work by time, because an overloaded thread ticks only a few times a second. */
  private static final long ACTION_INTERVAL_NANOS = MICROSECONDS.toNanos(125);

  private static final int MIN_START_LIMITING_TASK_COUNT = 256;
  private static final int MAX_BACKLOG_PERCENT = 85;

  private static final int MIN_QUEUE_QUOTA = 64;
  private static final int MAX_QUEUE_QUOTA = 2_048;
  private static final long MAX_QUERY_ROUND_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  /**
   * The order in half of the rounds, so that first attempts cannot delay a resend past its key's
   * retention.
   */
  private static final ImmutableList<Action> RESENDS_FIRST =
      ImmutableList.of(Action.QUERY, Action.QUERY_OR_RESEND, Action.RESEND, Action.SEND);

  private static final ImmutableList<Action> SENDS_FIRST = ImmutableList.copyOf(Action.values());

  private final WaitingCalls waitingCalls;
  private final LeaderContext context;
  private final OwnerNotifier owners;
  private final CallDispatcher dispatcher;
  private final SplittableRandom jitter;
  private final RetryBackoff backoff;
  private final InheritedCalls inheritedCalls;
  private final ActionSelector selector;
  private long nextQueryRoundNanos;
  private long lastTickNanos;

  ReconciliationScheduler(LeaderContext context, OwnerNotifier owners, CallDispatcher dispatcher) {
    this.context = context;
    this.owners = owners;
    this.dispatcher = dispatcher;
    waitingCalls = new WaitingCalls(context.environment().monotonicClock());
    jitter = new SplittableRandom(context.settings().shard());
    backoff = new RetryBackoff(jitter);
    nextQueryRoundNanos = context.getNanos();
    lastTickNanos = nextQueryRoundNanos;
    inheritedCalls = new InheritedCalls(context.state().getTimeMillis(), nextQueryRoundNanos);
    selector = new ActionSelector(context.clock(), inheritedCalls);
    for (OpenStep step : context.state().getSteps().getCalls()) {
      if (!step.hasOpenPermit()) {
        scheduleCall(step);
      }
    }
  }

  void scheduleCall(OpenStep step) {
    backOff(waitingCalls.createTicket(step));
  }

  /**
   * Schedules the calls that the leader of {@code expiringTerm} may not have sent, so that their
   * new permits share the commit of the command that expires the old ones.
   */
  void scheduleUnsentCalls(long expiringTerm) {
    for (OpenStep step : context.state().getSteps().getCalls()) {
      if (step.getRecord().getOpenPermitTerm() == expiringTerm
          && !inheritedCalls.wasSentByFormerLeader(step)) {
        ProviderPolicy policy = context.getGateway().getPolicy(step.getRecord().getProvider());
        Action action = policy == null ? null : selector.selectAction(step, policy);
        // The expiry replaces the ticket, so a status query would be sent twice.
        if (action == Action.SEND || action == Action.RESEND) {
          enqueueAction(waitingCalls.createTicket(step));
        }
      }
    }
  }

  void removeCall(OpenStep step) {
    waitingCalls.removeTicket(step);
  }

  /**
   * Reserves capacity for a new call of {@code task}, unless it must wait behind other calls.
   *
   * @param stepOffset the position of the call in its update
   */
  EffectGateway.@Nullable Reservation tryReserveNewCall(
      Task task, ProviderRequest request, int stepOffset) {
    ProviderQueues queues = waitingCalls.getQueues(request.getProvider());
    queues.pacer.recordArrival();
    if (queues.findFirstTicket(Action.SEND) != null) {
      long rank =
          WaitingCalls.computeSendRank(
              task, context.clock().getMillis() + context.state().getCalendarOffsetMillis());
      if (stepOffset >= TicketQueue.MAX_RANKED_TICKET_COUNT
          || !queues.getQueue(Action.SEND).isFirstRank(task, rank)) {
        return null;
      }
    }
    if (!queues.pacer.canReleaseWithPriority()) {
      return null;
    }
    EffectGateway.Reservation reservation =
        context
            .getGateway()
            .tryReserve(request.getProvider(), task.getId(), request.getSerializedSize());
    if (reservation != null) {
      queues.recordRelease();
    }
    return reservation;
  }

  /**
   * Returns by how much new tasks of {@code taskType} would add to a provider's backlog: the
   * percentage of the shard's tasks that are of this type and wait for one provider. A paused
   * provider does not count, and the result never stops all starts.
   */
  int getBacklogPercent(String taskType) {
    int percent = 0;
    for (Map.Entry<String, ProviderQueues> entry : waitingCalls.getQueuesByProvider().entrySet()) {
      int taskCount = entry.getValue().getQueue(Action.SEND).countTasks(taskType);
      if (taskCount >= MIN_START_LIMITING_TASK_COUNT
          && !context.state().isProviderPaused(entry.getKey())) {
        // While the cluster's capacity limits the backlog, each start delays its end.
        boolean isPaced = entry.getValue().pacer.isLimiting();
        int liveTaskCount = context.state().getTasks().getLiveTaskCount();
        percent = Math.max(percent, isPaced ? 100 : (int) (100L * taskCount / liveTaskCount));
      }
    }
    return Math.min(percent, MAX_BACKLOG_PERCENT);
  }

  void startDueActions() {
    long nowNanos = context.getNanos();
    int quota =
        Math.clamp(
            (nowNanos - lastTickNanos) / ACTION_INTERVAL_NANOS, MIN_QUEUE_QUOTA, MAX_QUEUE_QUOTA);
    lastTickNanos = nowNanos;
    for (Ticket ticket; (ticket = waitingCalls.findDueTicket(nowNanos)) != null; ) {
      enqueueAction(ticket);
    }
    // Shards tick in a fixed order, so the first would otherwise take its server's whole budget.
    boolean isQueryRoundDue = nowNanos - nextQueryRoundNanos >= 0;
    if (isQueryRoundDue) {
      nextQueryRoundNanos = nowNanos + jitter.nextLong(MAX_QUERY_ROUND_INTERVAL_NANOS);
    }
    double inheritedQuota = isQueryRoundDue ? inheritedCalls.computeQuota(nowNanos) : 0;
    boolean pacesResends = inheritedCalls.isTakeoverOver(nowNanos);
    for (Map.Entry<String, ProviderQueues> entry : waitingCalls.getQueuesByProvider().entrySet()) {
      ProviderQueues queues = entry.getValue();
      if (!isQueryRoundDue && queues.isIdle()) {
        continue;
      }
      queues.updatePacer(
          context.getAllowance(), pacesResends, context.clock().getMillis(), nowNanos);
      boolean wasSaturated = queues.isSaturated;
      if (isQueryRoundDue) {
        queues.isSaturated = false;
        queues.restoreSkippedTasks();
      }
      ProviderPolicy policy = context.getGateway().getPolicy(entry.getKey());
      if (policy != null
          && !context.state().isProviderPaused(entry.getKey())
          && !queues.isSaturated) {
        for (Action action : wasSaturated && jitter.nextBoolean() ? RESENDS_FIRST : SENDS_FIRST) {
          if (action != Action.QUERY || isQueryRoundDue) {
            drainQueue(queues, policy, action, quota, inheritedQuota);
          }
        }
      }
    }
  }

  private void enqueueAction(Ticket ticket) {
    ProviderPolicy policy = context.getGateway().getPolicy(ticket.step.getRecord().getProvider());
    Action action = policy == null ? null : selector.selectAction(ticket.step, policy);
    if (action == null) {
      // Only a late report, a webhook, an operator or a new configuration can settle the effect.
      delayTicket(ticket, CONFIGURATION_RECHECK_MILLIS);
    } else if (action != Action.SEND
        && ticket.queryCount == 0
        && inheritedCalls.isInherited(ticket.step)) {
      // The former leader's last calls are the ones that it never sent. If those cannot be resent,
      // the budget is best spent on its first calls, which have most likely ended.
      waitingCalls.enqueueInherited(
          ticket, action, selector.allowsAttempt(ticket.step, requireNonNull(policy)));
    } else {
      waitingCalls.enqueueTicket(ticket, action);
    }
  }

  private void drainQueue(
      ProviderQueues queues,
      ProviderPolicy policy,
      Action action,
      int quota,
      double inheritedQuota) {
    int count = 0;
    while (count < quota) {
      Ticket ticket = queues.findFirstTicket(action);
      if (ticket == null
          || (action != Action.QUERY
              && count >= inheritedQuota
              && inheritedCalls.wasSentByFormerLeader(ticket.step))) {
        return;
      }
      boolean hasLeftQueue =
          switch (action) {
            case SEND, RESEND -> tryProposePermit(ticket, policy, queues);
            case QUERY -> tryQueryStatus(ticket, policy);
            case QUERY_OR_RESEND ->
                tryQueryStatus(ticket, policy) || tryProposePermit(ticket, policy, queues);
          };
      if (hasLeftQueue) {
        count++;
      } else if (isTaskThrottled(ticket.step)) {
        waitingCalls.skipTask(ticket);
      } else {
        queues.isSaturated |= action != Action.QUERY;
        return;
      }
    }
  }

  private boolean isTaskThrottled(OpenStep step) {
    return context
        .getGateway()
        .isTaskThrottled(step.getRecord().getProvider(), step.getTask().getId());
  }

  /** Returns false, and leaves the ticket in its queue, if there is no capacity. */
  private boolean tryProposePermit(Ticket ticket, ProviderPolicy policy, ProviderQueues queues) {
    OpenStep step = ticket.step;
    OpenStepRecord record = step.getRecord();
    Assignment assignment = owners.findAssignment(step.getTask().getGroup());
    if (assignment == null || !selector.allowsAttempt(step, policy)) {
      delayTicket(ticket, TRANSFER_RECHECK_MILLIS);
      return true;
    }
    if (!queues.pacer.canRelease()) {
      queues.recordPacerRefusal(context.getNanos());
      return false;
    }
    EffectGateway.Reservation reservation =
        context
            .getGateway()
            .tryReserve(record.getProvider(), step.getTask().getId(), record.getRequestBytes());
    if (reservation == null) {
      queues.recordGatewayRefusal();
      return false;
    }
    queues.recordRelease();
    waitingCalls.dequeueTicket(ticket);
    ProposedPermit permit =
        new ProposedPermit(
            step.buildId(),
            record.getAttemptCount() + 1,
            CallDispatcher.buildSendPolicy(policy, record.getMethod()),
            assignment,
            reservation,
            context.getNanos());
    GrantPermit.Builder command =
        GrantPermit.newBuilder()
            .setStep(permit.stepId())
            .setAttempt(permit.attempt())
            .setEpoch(assignment.getEpoch())
            .setPolicy(permit.policy());
    context
        .proposals()
        .addCommand(
            Command.newBuilder().setGrantPermit(command).build(),
            result -> {
              if (CommandResults.isOk(result)) {
                waitingCalls.removeTicket(step);
              }
              backOff(ticket);
              dispatcher.settlePermit(permit, null, result);
            });
    return true;
  }

  /** An isolated leader has no send lease, so it does not spend the cluster's query budget. */
  private boolean tryQueryStatus(Ticket ticket, ProviderPolicy policy) {
    if (!policy.hasStatusQuery()) {
      backOff(ticket); // The configuration was reloaded while the ticket waited.
      return true;
    }
    OpenStepRecord record = ticket.step.getRecord();
    Executor executor = context.environment().shardExecutor();
    if (!context.lease().checkValidity(context.getNanos())
        || !context
            .getGateway()
            .tryQueryStatus(
                record.getProvider(),
                ticket.step.getTask().getId(),
                record.getEffectKey(),
                dispatcher.issueQueryPermit(record.getProvider()),
                result ->
                    executor.execute(
                        () -> handleStatus(ticket, record.getAttemptCount(), policy, result)))) {
      return false;
    }
    waitingCalls.dequeueTicket(ticket);
    ticket.queryCount++;
    return true;
  }

  private void handleStatus(
      Ticket ticket, int attempt, ProviderPolicy policy, StatusQueryResult result) {
    if (context.lease().isReleased()) {
      return;
    }
    if (result instanceof StatusQueryResult.Completed(StepResult stored)) {
      ReportStatusQuery.Builder report =
          ReportStatusQuery.newBuilder()
              .setStep(ticket.step.buildId())
              .setAttempt(attempt)
              .setResult(stored);
      context
          .proposals()
          .addCommand(
              Command.newBuilder().setReportStatusQuery(report).build(),
              unused -> {
                context.getGateway().releaseResponse(stored.getResponse());
                backOff(ticket);
              });
    } else if (ActionSelector.needsResend(result, policy)
        && waitingCalls.isCurrent(ticket)
        && selector.allowsAttempt(ticket.step, policy)) {
      // Deduplication permits this resend. "Not found" alone does not, as the attempt may yet
      // arrive.
      waitingCalls.enqueueTicket(ticket, Action.RESEND);
    } else if (result instanceof StatusQueryResult.InProgress && waitingCalls.isCurrent(ticket)) {
      delayTicket(ticket, backoff.computeProgressDelayMillis(ticket, context.clock().getMillis()));
    } else {
      backOff(ticket);
    }
  }

  private void backOff(Ticket ticket) {
    if (waitingCalls.isCurrent(ticket)) {
      delayTicket(ticket, backoff.computeDelayMillis(ticket, context.clock().getMillis()));
    }
  }

  private void delayTicket(Ticket ticket, long delayMillis) {
    waitingCalls.delayTicket(ticket, context.getNanos() + MILLISECONDS.toNanos(delayMillis));
  }
}
