package dev.baton.simulation;

import static dev.baton.protocol.StepKind.STEP_KIND_CHILD;
import static dev.baton.protocol.StepState.STEP_STATE_UNRESOLVED;

import com.google.common.base.Ascii;
import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Iterables;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.Task;
import dev.baton.core.state.TaskTable;
import dev.baton.protocol.Command;
import dev.baton.protocol.HistoryEvent;
import dev.baton.simulation.raft.InvariantViolation;
import dev.baton.simulation.raft.Scheduler;
import dev.baton.simulation.raft.SimulatedServer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * Runs the real protocol code under the faults of one seed, and then without faults until it is
 * idle.
 */
public final class Simulation {
  private static final int FAULT_PHASE_MILLIS = 20_000;
  private static final int STEP_MILLIS = 100;
  private static final int RECOVERY_TIMEOUT_MILLIS = 120_000;
  private static final int MAX_PRINTED_FAILURE_COUNT = 100;
  private static final int MAX_CAUSE_LENGTH = 300;

  /** Negative seeds move replicas between two machines in each region. */
  enum Mode {
    FIXED_REPLICAS,
    MOVING_REPLICAS
  }

  /** What a run did. Equal seeds give equal summaries. */
  public record Summary(
      long eventCount,
      int electionCount,
      int moveCount,
      int effectCount,
      ImmutableMultiset<Command.KindCase> appliedKinds,
      long resetCount,
      long conditionalCancellationCount,
      int refusalCount,
      long repeatedLocalAttemptCount,
      int sampleCount,
      int adoptionCount,
      int requeuedSignalCount,
      int compensatedChildCount,
      long earlierRunCount,
      long scheduledTaskCount,
      long expiredHistoryCount,
      long maxClockErrorMillis,
      long stateDigest) {}

  private final Cluster cluster;
  private final Scheduler scheduler;
  private final Clients clients;
  private final Operator operator;
  private final RepeatedCommands commands;
  private final StopWaiter waiter;
  private final UpdateClients updates;
  private final ScheduleClient schedule;

  private Simulation(long seed) {
    cluster = new Cluster(seed, seed < 0 ? Mode.MOVING_REPLICAS : Mode.FIXED_REPLICAS);
    scheduler = cluster.scheduler;
    clients = new Clients(cluster);
    operator = new Operator(cluster);
    commands = new RepeatedCommands(cluster);
    waiter = new StopWaiter(cluster);
    updates = new UpdateClients(cluster, commands, waiter);
    schedule = new ScheduleClient(cluster, commands);
  }

  /** Throws an exception that names the seed if an invariant is violated. */
  public static Summary runSeed(long seed) {
    Simulation simulation = new Simulation(seed);
    try {
      return simulation.runPhases();
    } catch (RuntimeException | InvariantViolation e) {
      throw new IllegalStateException(
          "seed=%d failed at time_millis=%d. Replay it with `make simulate FIRST_SEED=%d SEED_COUNT=1`."
              .formatted(seed, simulation.scheduler.getNowMillis(), seed),
          e);
    }
  }

  /** Takes the first seed and the number of seeds. Runs all, and exits with 1 if any failed. */
  public static void main(String[] arguments) {
    long firstSeed = Long.parseLong(arguments[0]);
    AtomicInteger failureCount = new AtomicInteger();
    List<Summary> summaries =
        LongStream.range(firstSeed, firstSeed + Long.parseLong(arguments[1]))
            .parallel()
            .mapToObj(seed -> runSeedOrPrintFailure(seed, failureCount))
            .flatMap(Optional::stream)
            .toList();
    System.out.printf(
        "%d seeds passed: %d events, %d elections, %d replica moves, %d effects, %d resets, %d conditional cancellations, %d deletions, %d resends, %d releases, %d refused decisions, %d samples%n",
        summaries.size(),
        summaries.stream().mapToLong(Summary::eventCount).sum(),
        summaries.stream().mapToLong(Summary::electionCount).sum(),
        summaries.stream().mapToLong(Summary::moveCount).sum(),
        summaries.stream().mapToLong(Summary::effectCount).sum(),
        summaries.stream().mapToLong(Summary::resetCount).sum(),
        summaries.stream().mapToLong(Summary::conditionalCancellationCount).sum(),
        countCommands(summaries, Command.KindCase.DELETE_PAYLOADS),
        countCommands(summaries, Command.KindCase.RESEND_EFFECT),
        countCommands(summaries, Command.KindCase.RELEASE_TASK),
        summaries.stream().mapToLong(Summary::refusalCount).sum(),
        summaries.stream().mapToLong(Summary::sampleCount).sum());
    if (failureCount.get() > 0) {
      System.err.printf("%d seeds failed%n", failureCount.get());
      System.exit(1);
    }
  }

  private static long countCommands(List<Summary> summaries, Command.KindCase kind) {
    return summaries.stream().mapToLong(summary -> summary.appliedKinds().count(kind)).sum();
  }

  /** Prints a stack trace for the first failure, and one line for each later one up to a limit. */
  private static Optional<Summary> runSeedOrPrintFailure(long seed, AtomicInteger failureCount) {
    try {
      return Optional.of(runSeed(seed));
    } catch (IllegalStateException e) {
      int failureIndex = failureCount.getAndIncrement();
      if (failureIndex == 0) {
        System.err.print(Throwables.getStackTraceAsString(e));
      } else if (failureIndex < MAX_PRINTED_FAILURE_COUNT) {
        String cause = Ascii.truncate(String.valueOf(e.getCause()), MAX_CAUSE_LENGTH, "...");
        System.err.println(e.getMessage() + " Cause: " + cause);
      }
      return Optional.empty();
    }
  }

  private Summary runPhases() {
    cluster.startProcesses();
    runFaultPhase();
    updates.stopTask();
    waitUntil(schedule::hasCaughtUp, operator::resumeWork);
    long scheduledTaskCount = schedule.checkAndDeleteSchedule();
    ShardState state = cluster.committedLog.getState();
    waitUntil(
        () ->
            state
                    .getTasks()
                    .streamLiveTasks()
                    .allMatch(
                        task ->
                            hasEnded(task)
                                || hasUnresolvedEffect(task)
                                || waitsForAnotherTask(task))
                && clients.isIdle()
                && commands.isIdle(),
        operator::resumeWork);
    waitUntil(
        () ->
            state.getTasks().streamLiveTasks().allMatch(Simulation::hasEnded)
                && state.getOutbox().getMessageCount() == 0
                && clients.isIdle(),
        () -> {
          operator.resumeWork();
          operator.decideListedEffects();
        });
    waitUntil(this::areReplicasCurrent, () -> {});
    for (String taskId : clients.getTaskIds()) {
      HistoryChecker.checkHistory(cluster, taskId);
      HoldChecker.checkHistory(cluster.committedLog, taskId);
      cluster.committedLog.children.checkHistory(taskId);
      FinalStateChecker.checkLabels(cluster.committedLog, taskId);
    }
    updates.checkAnswers();
    waitUntil(waiter::hasFollowedTheLog, () -> {});
    waiter.checkAllWaitsHaveEnded();
    waitUntil(this::areReplicasCurrent, () -> {});
    long earlierRunCount = updates.countEarlierRuns();
    long resetCount = countEvents(HistoryEvent::hasStepsDiscarded);
    long conditionalCancellationCount =
        countEvents(event -> event.getCancelRequested().hasAttribution());
    FinalStateChecker.checkReplicas(cluster);
    if (scheduler.drawBoolean(0.2)) {
      runExpiryPhase();
    }
    FinalStateChecker.checkErasure(cluster.committedLog, clients.getTaskIds());
    return new Summary(
        scheduler.getTaskCount(),
        cluster.raft.getElectionCount(),
        cluster.raft.moves.finishedMoveCount,
        cluster.providers.values().stream().mapToInt(SimulatedProvider::getApplicationCount).sum(),
        cluster.committedLog.getAppliedKinds(),
        resetCount,
        conditionalCancellationCount,
        operator.getRefusalCount(),
        cluster.localEffects.countRepeatedAttempts(),
        cluster.sampleCount,
        cluster.adoptionCount,
        cluster.requeuedSignalCount,
        cluster.committedLog.children.getCompensatedChildCount(),
        earlierRunCount,
        scheduledTaskCount,
        clients.getTaskIds().stream()
            .filter(taskId -> state.getTasks().findRetainedTask(taskId) == null)
            .filter(taskId -> !cluster.committedLog.isDeleted(taskId))
            .count(),
        cluster.machines.stream().mapToLong(Machine::getClockErrorMillis).max().orElse(0),
        FinalStateChecker.computeDigest(cluster.committedLog.getStore()));
  }

  private void runFaultPhase() {
    FaultInjector faults = new FaultInjector(cluster);
    cluster.network.setFaultProbability(scheduler.drawElement(List.of(0.0, 0.02, 0.15)));
    double faultProbability = scheduler.drawElement(List.of(0.03, 0.08, 0.2));
    // Only a shard with many live tasks sends samples.
    double startProbability = scheduler.drawBoolean(0.15) ? 0.3 : 0.1;
    double decisionProbability = scheduler.drawElement(List.of(0.0, 0.2));
    double lossProbability = scheduler.drawBoolean(0.15) ? 0.01 : 0;
    clients.startTask();
    while (scheduler.getNowMillis() < FAULT_PHASE_MILLIS) {
      scheduleWithinStep(faultProbability, faults::injectFault);
      scheduleWithinStep(startProbability, clients::startTask);
      scheduleWithinStep(0.03, () -> operator.stopTaskConditionally(drawTaskId()));
      scheduleWithinStep(0.1, () -> operator.deletePayloads(drawTaskId()));
      scheduleWithinStep(0.3, operator::sendWebhook);
      scheduleWithinStep(0.03, operator::pauseProvider);
      scheduleWithinStep(decisionProbability, operator::decideListedEffects);
      scheduleWithinStep(lossProbability, operator::acceptDataLoss);
      scheduleWithinStep(lossProbability * 30, () -> operator.releaseTask(drawTaskId()));
      scheduleWithinStep(0.3, operator::resumeWork);
      scheduleWithinStep(1, clients::readStatus);
      clients.followNewChildren();
      scheduleWithinStep(0.3, updates::sendUpdate);
      scheduleWithinStep(0.1, () -> waiter.addTaskWait(drawTaskId()));
      schedule.createScheduleOnce();
      if (cluster.mode == Mode.MOVING_REPLICAS) {
        scheduleWithinStep(0.1, cluster::startMove);
      }
      scheduler.runFor(STEP_MILLIS);
    }
    cluster.network.setFaultProbability(0);
    scheduler.runFor(STEP_MILLIS);
    faults.repairFaults();
    scheduler.runFor(FaultInjector.MAX_DURATION_MILLIS);
    clients.followNewChildren();
  }

  /** Restarts all servers with a short history retention, and then with the original one. */
  private void runExpiryPhase() {
    TaskTable tasks = cluster.committedLog.getState().getTasks();
    restartServers(Duration.ofSeconds(1));
    waitUntil(
        () ->
            clients.getTaskIds().stream()
                .map(tasks::findRetainedTask)
                .allMatch(
                    task ->
                        task == null || task.getProgress().buildMessage().getConflictCount() > 0),
        () -> {});
    restartServers(Cluster.ID_RETENTION);
    scheduler.runFor(5_000);
    for (String taskId : clients.getTaskIds()) {
      Invariant.ID_RETENTION.check(tasks.findTask(taskId) != null, "task=%s is forgotten", taskId);
    }
    waitUntil(this::areReplicasCurrent, () -> {});
    FinalStateChecker.checkReplicas(cluster);
  }

  private String drawTaskId() {
    return scheduler.drawElement(clients.getTaskIds());
  }

  private long countEvents(Predicate<HistoryEvent> filter) {
    return clients.getTaskIds().stream()
        .flatMap(taskId -> cluster.committedLog.readTask(taskId).getEventsList().stream())
        .filter(filter)
        .count();
  }

  private void restartServers(Duration historyRetention) {
    cluster.historyRetention = historyRetention;
    cluster.raft.servers.forEach(SimulatedServer::crashProcess);
    cluster.raft.servers.forEach(SimulatedServer::startProcess);
  }

  private void scheduleWithinStep(double probability, Runnable action) {
    if (scheduler.drawBoolean(probability)) {
      scheduler.scheduleTask(scheduler.drawInt(0, STEP_MILLIS), action);
    }
  }

  private void waitUntil(BooleanSupplier condition, Runnable actionPerStep) {
    long deadlineMillis = scheduler.getNowMillis() + RECOVERY_TIMEOUT_MILLIS;
    while (!condition.getAsBoolean() && scheduler.getNowMillis() < deadlineMillis) {
      actionPerStep.run();
      scheduler.runFor(STEP_MILLIS);
      clients.followNewChildren();
    }
    Invariant.RECOVERY.check(
        condition.getAsBoolean(),
        "the cluster is not idle; its replicas are %s, and its live tasks are %s",
        Iterables.transform(cluster.machines, Machine::getServer),
        Iterables.transform(
            cluster.committedLog.getState().getTasks().getLiveTasks(),
            task -> cluster.committedLog.readTask(task.getId())));
  }

  private boolean areReplicasCurrent() {
    long committedIndex = cluster.committedLog.getStore().getAppliedIndex();
    return !cluster.raft.moves.isMoving(0)
        && cluster.listVoters().stream()
            .allMatch(machine -> machine.getServer().getAppliedIndex() >= committedIndex);
  }

  private static boolean hasEnded(Task task) {
    return task.awaitsLateSuccess() && task.getOpenSteps().isEmpty();
  }

  private static boolean waitsForAnotherTask(Task task) {
    return task.isRetainedByParent()
        || task.getOpenSteps().stream().anyMatch(step -> step.getKind() == STEP_KIND_CHILD);
  }

  private static boolean hasUnresolvedEffect(Task task) {
    return task.getOpenSteps().stream()
        .anyMatch(step -> step.getRecord().getState() == STEP_STATE_UNRESOLVED);
  }
}
