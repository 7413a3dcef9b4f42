package dev.baton.simulation;

import com.google.common.base.Ascii;
import com.google.common.base.Throwables;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.TaskSnapshot;
import dev.baton.simulation.raft.InvariantViolation;
import dev.baton.simulation.raft.Scheduler;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.LongStream;

/**
 * Runs the real protocol code under the faults of one seed, and then without faults until it is
 * idle.
 */
public final class Simulation {
  private static final int FAULT_PHASE_MILLIS = 20_000;
  private static final int MAX_PRINTED_FAILURE_COUNT = 100;
  private static final int MAX_CAUSE_LENGTH = 300;

  /** What a run did. Equal seeds give equal summaries. */
  public record Summary(
      long eventCount,
      int shardCount,
      int electionCount,
      int moveCount,
      int plannedHandoverCount,
      int rejectionCount,
      int diskLossCount,
      int readCount,
      int effectCount,
      int expiryCount,
      int reusedIdCount,
      int retryCount,
      int resetCount,
      int terminationCount,
      int pauseCount,
      long stateDigest) {}

  private final Cluster cluster;
  private final Scheduler scheduler;
  private final List<ShardWorkload> workloads;

  /** Negative seeds move replicas between two machines in each region. */
  private final boolean movesReplicas;

  private Simulation(long seed) {
    movesReplicas = seed < 0;
    cluster = new Cluster(seed, movesReplicas ? 2 : 1);
    scheduler = cluster.scheduler;
    workloads = cluster.shards.stream().map(ShardWorkload::new).toList();
  }

  /** Throws an exception that names the seed if an invariant is violated. */
  public static Summary runSeed(long seed) {
    Simulation simulation = new Simulation(seed);
    try (simulation.cluster.raft) {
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
        "%d seeds passed: %d events, %d elections, %d replica moves, %d lost disks, %d reads, %d effects%n",
        summaries.size(),
        summaries.stream().mapToLong(Summary::eventCount).sum(),
        summaries.stream().mapToLong(Summary::electionCount).sum(),
        summaries.stream().mapToLong(Summary::moveCount).sum(),
        summaries.stream().mapToLong(Summary::diskLossCount).sum(),
        summaries.stream().mapToLong(Summary::readCount).sum(),
        summaries.stream().mapToLong(Summary::effectCount).sum());
    if (failureCount.get() > 0) {
      System.err.printf("%d seeds failed%n", failureCount.get());
      System.exit(1);
    }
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
    var faults = new FaultInjector(cluster);
    runFaultPhase(faults);
    workloads.forEach(ShardWorkload::finishTasks);
    List<TaskSnapshot> tasks =
        workloads.stream().flatMap(workload -> workload.listTasks().stream()).toList();
    return new Summary(
        scheduler.getTaskCount(),
        cluster.shards.size(),
        cluster.raft.getElectionCount(),
        cluster.raft.moves.finishedMoveCount,
        cluster.plannedHandoverCount,
        cluster.rejectionCount,
        faults.getDiskLossCount(),
        workloads.stream().mapToInt(workload -> workload.clients.getReadCount()).sum(),
        cluster.shards.stream()
            .flatMap(shard -> shard.providers.values().stream())
            .mapToInt(SimulatedProvider::getApplicationCount)
            .sum(),
        sumOverLogs(log -> log.getArchive().getExpiredCount()),
        sumOverLogs(log -> log.getArchive().getReusedIdCount()),
        countEvents(tasks, Operator::isRetry),
        countEvents(tasks, HistoryEvent::hasStepsDiscarded),
        countEvents(tasks, Operator::isTermination),
        sumOverLogs(log -> log.getAttempts().getPauseCount()),
        cluster.shards.stream()
            .mapToLong(shard -> FinalStateChecker.computeDigest(shard.committedLog.getStore()))
            .sum());
  }

  private int sumOverLogs(ToIntFunction<CommittedLog> counter) {
    return cluster.shards.stream().map(shard -> shard.committedLog).mapToInt(counter).sum();
  }

  private static int countEvents(List<TaskSnapshot> tasks, Predicate<HistoryEvent> filter) {
    return (int)
        tasks.stream().flatMap(task -> task.getEventsList().stream()).filter(filter).count();
  }

  private void runFaultPhase(FaultInjector faults) {
    double faultProbability = scheduler.drawElement(List.of(0.03, 0.08, 0.2));
    workloads.forEach(workload -> workload.clients.startTask());
    while (scheduler.getNowMillis() < FAULT_PHASE_MILLIS) {
      workloads.getFirst().scheduleWithinStep(faultProbability, faults::injectFault);
      for (ShardWorkload workload : workloads) {
        workload.scheduleRequests();
        if (movesReplicas) {
          workload.scheduleWithinStep(0.1, workload.shard::changeMove);
          workload.scheduleWithinStep(0.3, () -> faults.injectFaultDuringMove(workload.shard));
        }
      }
      scheduler.runFor(ShardWorkload.STEP_MILLIS);
    }
    faults.stopFaults();
    scheduler.runFor(FaultInjector.MAX_DURATION_MILLIS);
  }
}
