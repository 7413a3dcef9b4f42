package dev.baton.simulation;

import static dev.baton.protocol.StepState.STEP_STATE_UNRESOLVED;

import com.google.common.collect.Iterables;
import dev.baton.core.state.Task;
import dev.baton.core.state.TaskTable;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.simulation.raft.Scheduler;
import java.util.List;
import java.util.function.BooleanSupplier;

/** The clients and the operator of one shard, and the checks of its final state. */
final class ShardWorkload {
  static final int STEP_MILLIS = 100;

  private static final int RECOVERY_TIMEOUT_MILLIS = 120_000;

  final SimulatedShard shard;
  final Clients clients;

  private final Operator operator;
  private final Scheduler scheduler;

  ShardWorkload(SimulatedShard shard) {
    this.shard = shard;
    scheduler = shard.scheduler;
    clients = new Clients(shard);
    operator = new Operator(shard);
  }

  /** Schedules the requests of the next {@link #STEP_MILLIS}. */
  void scheduleRequests() {
    scheduleWithinStep(0.1, clients::startTask);
    scheduleWithinStep(0.2, clients::repeatStart);
    scheduleWithinStep(0.3, operator::sendWebhook);
    scheduleWithinStep(0.02, operator::pauseProvider);
    scheduleWithinStep(0.1, this::unblockTasks);
    scheduleWithinStep(1, clients::readStatus);
  }

  void scheduleWithinStep(double probability, Runnable action) {
    if (scheduler.drawBoolean(probability)) {
      scheduler.scheduleTask(scheduler.drawInt(0, STEP_MILLIS), action);
    }
  }

  /** Runs until every task has finished and every voter is current, and checks the result. */
  void finishTasks() {
    TaskTable tasks = shard.committedLog.getState().getTasks();
    waitUntil(
        () ->
            tasks.getLiveTasks().values().stream().allMatch(ShardWorkload::hasUnresolvedEffect)
                && clients.isIdle(),
        this::unblockTasks);
    waitUntil(
        () -> tasks.getLiveTaskCount() == 0,
        () -> {
          unblockTasks();
          operator.resolveListedEffects();
        });
    waitUntil(this::areReplicasCurrent, () -> {});
    listTasks().forEach(task -> FinalStateChecker.checkHistory(shard, task));
    FinalStateChecker.checkReplicas(shard);
  }

  List<TaskSnapshot> listTasks() {
    return clients.getTaskIds().stream()
        .flatMap(id -> shard.committedLog.getArchive().listInstances(id).stream())
        .toList();
  }

  private void unblockTasks() {
    operator.retryTasks();
    operator.confirmDisks();
    operator.resumeProviders();
    clients.signalTasksWithReusedIds();
  }

  private void waitUntil(BooleanSupplier condition, Runnable actionPerStep) {
    long deadlineMillis = scheduler.getNowMillis() + RECOVERY_TIMEOUT_MILLIS;
    while (!condition.getAsBoolean() && scheduler.getNowMillis() < deadlineMillis) {
      actionPerStep.run();
      scheduler.runFor(STEP_MILLIS);
    }
    Invariant.RECOVERY.check(
        condition.getAsBoolean(),
        "shard=%d is not idle; its replicas are %s, and its live tasks are %s",
        shard.index,
        shard.listHosts(),
        Iterables.transform(
            shard.committedLog.getState().getTasks().getLiveTasks().values(),
            task -> shard.committedLog.getArchive().listInstances(task.getId()).getLast()));
  }

  private boolean areReplicasCurrent() {
    long committedIndex = shard.committedLog.getStore().getAppliedIndex();
    return !shard.isMoving()
        && shard.listVoters().stream().allMatch(host -> host.getAppliedIndex() >= committedIndex);
  }

  private static boolean hasUnresolvedEffect(Task task) {
    return task.getOpenSteps().stream()
        .anyMatch(step -> step.getRecord().getState() == STEP_STATE_UNRESOLVED);
  }
}
