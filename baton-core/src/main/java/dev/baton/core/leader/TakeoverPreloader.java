package dev.baton.core.leader;

import static dev.baton.protocol.StepKind.STEP_KIND_SLEEP;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Iterables;
import dev.baton.core.port.Election;
import dev.baton.core.port.WorkerSession;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.OwnershipGroup;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.Task;
import dev.baton.core.state.TimerQueue;
import dev.baton.protocol.EpochsRevoked;
import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.GroupId;
import dev.baton.protocol.ServerMessage;
import dev.baton.protocol.TaskNotification;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Uses the time between the suspicion of a leader and the election. The successor's workers replay
 * the tasks that will resume first as samples, and continue them once they own them. See
 * journal/takeover-preloading.md.
 */
public final class TakeoverPreloader {
  /** Sleeps that end within this time of the last applied entry are preloaded. */
  private static final long TIMER_RANGE_MILLIS = 700;

  private static final int MAX_TIMER_COUNT = 512;
  private static final int MAX_CALL_COUNT = 1_024;
  private static final int MAX_HISTORY_BYTES = 256 << 10;

  /** Interleaves the shards of one worker, so that each one's sleeps precede the others' calls. */
  private static final int TASKS_PER_TICK = 32;

  /** By then most of the open calls have been reconciled. */
  private static final long RETENTION_NANOS = SECONDS.toNanos(5);

  private final int shard;
  private final long startedAtNanos;
  private final Map<GroupId, WorkerSession> predictedOwners = new HashMap<>();
  private final Queue<String> unannouncedTaskIds;
  private final Set<ExecutionId> announcedSamples = new HashSet<>();

  public TakeoverPreloader(int shard, ShardState state, WorkerDirectory workers, long nowNanos) {
    this.shard = shard;
    startedAtNanos = nowNanos;
    predictOwners(state, workers);
    unannouncedTaskIds = new ArrayDeque<>(listNextTaskIds(state));
  }

  public boolean isExpired(long nowNanos) {
    return nowNanos - startedAtNanos >= RETENTION_NANOS;
  }

  /** Called at each tick until the election. */
  public void announceTasks(ShardState state) {
    for (int count = 0; count < TASKS_PER_TICK && !unannouncedTaskIds.isEmpty(); count++) {
      Task task = state.getTasks().findLiveTask(unannouncedTaskIds.remove());
      if (task == null || !isEligible(task)) {
        continue;
      }
      WorkerSession owner = predictedOwners.get(task.getGroup().getRecord().getId());
      if (owner != null) {
        ExecutionId sample = buildSampleId(task);
        announcedSamples.add(sample);
        TaskNotification.Builder notification =
            TaskNotification.newBuilder()
                .setExecution(sample)
                .setHistoryBytes(task.getProgress().getHistoryBytes())
                .setPrefetch(true);
        owner.sendMessage(ServerMessage.newBuilder().setNotification(notification).build());
      }
    }
  }

  /** Returns, once for each announcement, whether {@code session} may load {@code sample}. */
  public boolean admitLoad(ShardState state, WorkerSession session, ExecutionId sample) {
    Task task = state.getTasks().findLiveTask(sample.getTaskId());
    return task != null
        && session.equals(predictedOwners.get(task.getGroup().getRecord().getId()))
        && announcedSamples.remove(sample)
        && isEligible(task)
        && sample.equals(buildSampleId(task));
  }

  /** Ends the samples that no owner has continued. */
  public void revokeSamples() {
    ServerMessage revocation =
        ServerMessage.newBuilder()
            .setRevoked(EpochsRevoked.newBuilder().setShard(shard).addEpochs(0))
            .build();
    predictedOwners.values().stream().distinct().forEach(owner -> owner.sendMessage(revocation));
  }

  /** Plans the transfer with which a term would begin now. */
  private void predictOwners(ShardState state, WorkerDirectory workers) {
    // The term 0 follows no handover, so no owner is retained.
    var election = new Election(0, startedAtNanos, /* areAllVotersAlive= */ false, term -> false);
    var planner =
        new TransferPlanner(
            shard,
            new OwnerNotifier(state, shard, election.term()),
            new RetainedOwners(state.getRecord(), election, /* minTaskCount= */ 0),
            startedAtNanos);
    Map<?, List<OwnershipGroup>> groupsByType =
        state.getOwnership().getGroups().stream()
            .collect(Collectors.groupingBy(OwnershipGroup::getType));
    for (TransferPlanner.Transfer transfer :
        planner.planTransfers(
            groupsByType.values(), workers, /* hasSpareCapacity= */ false, startedAtNanos)) {
      WorkerSession owner = transfer.owner();
      if (owner != null
          && owner.getHello().getReplaysSamples()
          && OwnerNotifier.ordersByTerm(owner)) {
        predictedOwners.put(transfer.group().getRecord().getId(), owner);
      }
    }
  }

  /** Returns the tasks whose sleeps end, the earliest first, and then those with an open call. */
  private static Set<String> listNextTaskIds(ShardState state) {
    var taskIds = new LinkedHashSet<String>();
    long nowMillis = state.getTimeMillis();
    for (TimerQueue.Timer timer :
        Iterables.limit(
            state.getTimers().listDueTimers(nowMillis + TIMER_RANGE_MILLIS).reversed(),
            MAX_TIMER_COUNT)) {
      OpenStep step = timer.getTask().findOpenStep(timer.getStepIndex());
      if (step != null && step.getKind() == STEP_KIND_SLEEP) {
        taskIds.addFirst(timer.getTask().getId());
      }
    }
    for (OpenStep step : Iterables.limit(state.getSteps().getCalls(), MAX_CALL_COUNT)) {
      if (step.hasOpenPermit()) {
        taskIds.add(step.getTask().getId());
      }
    }
    return taskIds;
  }

  /** The replay of a blocked task runs only code that its owner has already run. */
  private static boolean isEligible(Task task) {
    return task.isActive()
        && task.getProgress().getBlocked()
        && task.getProgress().getHistoryBytes() <= MAX_HISTORY_BYTES;
  }

  private ExecutionId buildSampleId(Task task) {
    return ExecutionId.newBuilder()
        .setShard(shard)
        .setTaskId(task.getId())
        .setInstance(task.getInstance())
        .setGeneration(task.getProgress().getGeneration())
        .build();
  }
}
