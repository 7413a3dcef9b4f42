package dev.baton.simulation.raft;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableList;
import dev.baton.raft.RaftOptions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Runs one seed: a safety phase with faults, and then a liveness phase without them. Some seeds
 * begin with a {@link FaultSequence}, or with one or two of {@link ClusterLoss}.
 *
 * <p>Usage: {@code RaftSimulation FIRST_SEED SEED_COUNT}. It uses all cores. {@code -Dtrace=true}
 * prints every step.
 */
public final class RaftSimulation {
  /** Each has a sequence of faults that few other seeds have. See journal/later-seeds.md. */
  static final ImmutableList<Long> REGRESSION_SEEDS =
      ImmutableList.of(389_008L, 479_930L, 577_997L, 725_566L, 950_069L);

  private static final int SAFETY_PHASE_MILLIS = 8_000;
  private static final int LOSS_PHASE_MILLIS = 2_000;
  private static final int LIVENESS_TIMEOUT_MILLIS = 30_000;
  private static final int PROGRESS_INTERVAL_SEEDS = 50_000;

  /** Below the default, so that it can expire during the safety phase. */
  private static final int ELECTION_TIMEOUT_MILLIS = 4_000;

  /** Each {@link FaultSequence} runs in one of this many consecutive seeds. */
  private static final int SEQUENCE_PERIOD = 64;

  /** This many of those seeds have a {@link ClusterLoss} instead. */
  private static final int LOSS_SEED_COUNT = 20;

  /** What a run has exercised. Equal seeds give equal summaries. */
  public record Summary(
      long stepCount,
      long commitCount,
      long electionCount,
      long moveCount,
      long diskLossCount,
      long clusterLossCount,
      long majorityReturnCount,
      long erasureCount,
      long divergenceCount) {
    static final Summary ZERO = new Summary(0, 0, 0, 0, 0, 0, 0, 0, 0);

    Summary add(Summary other) {
      return new Summary(
          stepCount + other.stepCount,
          commitCount + other.commitCount,
          electionCount + other.electionCount,
          moveCount + other.moveCount,
          diskLossCount + other.diskLossCount,
          clusterLossCount + other.clusterLossCount,
          majorityReturnCount + other.majorityReturnCount,
          erasureCount + other.erasureCount,
          divergenceCount + other.divergenceCount);
    }
  }

  private final SimulatedCluster cluster;
  private final SplittableRandom random;
  private final int sequenceIndex;
  private int clusterLossCount;
  private int majorityReturnCount;

  private RaftSimulation(long seed) {
    sequenceIndex = Math.floorMod(seed, SEQUENCE_PERIOD);
    var shape = new SplittableRandom(~seed);
    int serverCount = (int) Scheduler.drawValue(shape, 3, 3, 4, 4, 4, 5, 5, 6);
    int voterCount = serverCount >= 5 && (shape.nextInt(3) == 0 || hasFaultSequence()) ? 5 : 3;
    RaftOptions options =
        shape.nextBoolean()
            ? RaftOptions.DEFAULT
            : RaftOptions.DEFAULT.withFailureDetection(50, 100, 150);
    options =
        new RaftOptions(
            options.heartbeatIntervalMillis(),
            options.suspicionTimeoutMillis(),
            options.failureTimeoutMillis(),
            options.retryIntervalMillis(),
            options.replicaTimeoutMillis(),
            ELECTION_TIMEOUT_MILLIS,
            (long) Scheduler.drawValue(shape, 1, 600, 20_000),
            (long) Scheduler.drawValue(shape, 1_000, 40_000),
            20_000,
            (long) Scheduler.drawValue(shape, 0, 1_000, 40_000));
    int shardCount = shape.nextInt(1, 4);
    boolean hasLogFiles = shape.nextInt(16) == 0;
    cluster =
        new SimulatedCluster(seed, options, 25, serverCount, voterCount, shardCount, hasLogFiles);
    random = cluster.random;
    cluster.gossipProbability = Scheduler.drawValue(random, 0.1, 0.5, 1);
    cluster.maxDownloadMillis = (int) Scheduler.drawValue(random, 50, 1_000);
    int maxDelayMillis = (int) Scheduler.drawValue(random, 3, 15, 40);
    for (SimulatedServer server : cluster.servers) {
      Arrays.setAll(cluster.network.delayMillis[server.id], _ -> random.nextInt(1, maxDelayMillis));
      server.disk.minSyncMillis = 0;
      server.disk.maxSyncMillis = (int) Scheduler.drawValue(random, 1, 10, 10, 100);
    }
  }

  public static void main(String[] arguments) {
    checkArgument(arguments.length == 2, "Usage: RaftSimulation FIRST_SEED SEED_COUNT");
    long firstSeed = Long.parseLong(arguments[0]);
    long seedCount = Long.parseLong(arguments[1]);
    var failureCount = new AtomicLong();
    var startedCount = new AtomicLong();
    // All threads take the next seed, so they end together, and an interrupted run covers a range.
    Summary summary =
        IntStream.range(0, Runtime.getRuntime().availableProcessors())
            .parallel()
            .mapToObj(
                _ ->
                    LongStream.generate(startedCount::getAndIncrement)
                        .takeWhile(offset -> offset < seedCount)
                        .mapToObj(offset -> runSeedAndReport(firstSeed + offset, failureCount))
                        .reduce(Summary.ZERO, Summary::add))
            .reduce(Summary.ZERO, Summary::add);
    checkState(failureCount.get() == 0, "%s of %s seeds failed", failureCount, seedCount);
    System.out.println(seedCount + " seeds passed: " + summary);
  }

  private static Summary runSeedAndReport(long seed, AtomicLong failureCount) {
    if (seed > 0 && seed % PROGRESS_INTERVAL_SEEDS == 0) {
      System.out.println("Starting seed=" + seed + " after failure_count=" + failureCount);
    }
    try {
      return runSeed(seed);
    } catch (AssertionError e) {
      failureCount.incrementAndGet();
      System.out.print(Throwables.getStackTraceAsString(e));
      return Summary.ZERO;
    }
  }

  static Summary runSeeds(long firstSeed, long seedCount) {
    return LongStream.range(firstSeed, firstSeed + seedCount)
        .mapToObj(RaftSimulation::runSeed)
        .reduce(Summary.ZERO, Summary::add);
  }

  public static Summary runSeed(long seed) {
    var simulation = new RaftSimulation(seed);
    try (simulation.cluster) {
      return simulation.runPhases();
    } catch (RuntimeException | InvariantViolation e) {
      throw new AssertionError(
          "seed=%d failed. Replay: make simulate-raft FIRST_SEED=%d SEED_COUNT=1 TRACE=true"
              .formatted(seed, seed),
          e);
    }
  }

  private Summary runPhases() {
    var loss = new ClusterLoss(cluster);
    cluster.servers.forEach(SimulatedServer::startProcess);
    if (hasFaultSequence()) {
      runFaultSequence();
    }
    boolean hasLoss = sequenceIndex >= SEQUENCE_PERIOD - LOSS_SEED_COUNT;
    // Copies from both sides of a move to disjoint voters form two groups that never meet.
    var workload = new Workload(cluster, hasLoss || random.nextBoolean() ? 1 : 6);
    cluster.scheduler.runFor(random.nextInt(600));
    if (hasLoss) {
      runLosses(loss, workload);
    }
    var faults = new ServerFaults(cluster, /* gapFactor= */ 1);
    cluster.scheduler.runFor(hasLoss ? SAFETY_PHASE_MILLIS / 2 : SAFETY_PHASE_MILLIS);
    workload.setStopped(true);
    // With current disks, a majority must recover from any state without the remaining server.
    boolean areDisksIntact = faults.areDisksIntact(true);
    faults.repairFaults();
    if (areDisksIntact && random.nextInt(8) > 0) {
      Runnable repair = faults.startLastingFault();
      awaitCommits("MajorityLiveness");
      repair.run();
    }
    awaitCondition("MoveLiveness", shard -> !cluster.moves.isMoving(shard));
    // A proposal would contact every follower, and so hide one that knows no leader.
    awaitCondition("IdleLiveness", this::doVotersKnowLeader);
    awaitCommits("CommitLiveness");
    awaitCondition("CatchUpLiveness", this::areVotersCurrent);
    return new Summary(
        cluster.scheduler.getTaskCount(),
        IntStream.range(0, cluster.shardCount).mapToLong(cluster::getCommitIndex).sum(),
        cluster.getElectionCount(),
        cluster.moves.finishedMoveCount,
        faults.diskLossCount,
        clusterLossCount,
        majorityReturnCount,
        loss.erasureCount,
        cluster.divergenceCount);
  }

  private boolean hasFaultSequence() {
    return sequenceIndex < FaultSequence.getSequenceCount();
  }

  /** Ends with every disk intact, so that the random faults may damage another. */
  private void runFaultSequence() {
    awaitMarkers();
    awaitCondition("IdleLiveness", shard -> shard > 0 || doVotersKnowLeader(0));
    new FaultSequence(cluster).runSequence(sequenceIndex);
    if (cluster.checkers.getFirst().hasHadLoss()) {
      awaitCommits("LossRecoveryLiveness");
    }
    awaitCondition("MoveLiveness", shard -> !cluster.moves.isMoving(shard));
    awaitMarkers();
  }

  private void awaitMarkers() {
    awaitCondition(
        "MarkerLiveness",
        shard -> streamVoters(shard).allMatch(server -> server.disk.images[shard].hasMarker));
  }

  private void runLosses(ClusterLoss loss, Workload workload) {
    do {
      var faults = new ServerFaults(cluster, /* gapFactor= */ 1);
      for (int i = 0; i < 10; i++) {
        loss.saveBackups();
        cluster.scheduler.runFor(LOSS_PHASE_MILLIS / 10);
      }
      faults.repairFaults();
      awaitIntactDisks(faults, workload);
      loss.stopSurvivors();
      cluster.scheduler.runFor(random.nextInt(LOSS_PHASE_MILLIS));
      loss.replaceDisks();
      clusterLossCount++;
      if (random.nextBoolean()) {
        faults = new ServerFaults(cluster, /* gapFactor= */ 1);
        cluster.scheduler.runFor(LOSS_PHASE_MILLIS);
        faults.repairFaults();
      }
      awaitCommits("LossRecoveryLiveness");
      awaitIntactDisks(faults, workload);
    } while (random.nextInt(4) == 0);
    if (loss.canReturnMajority()) {
      workload.setStopped(true);
      awaitCondition("CatchUpLiveness", this::areVotersCurrent);
      loss.returnMajority(workload);
      majorityReturnCount++;
      awaitCommits("LossRecoveryLiveness");
      var faults = new ServerFaults(cluster, /* gapFactor= */ 1);
      faults.repairFaults();
      awaitIntactDisks(faults, workload);
    }
  }

  private void awaitIntactDisks(ServerFaults faults, Workload workload) {
    // Under load, a copy on a slow link may never end.
    workload.setStopped(true);
    awaitCondition("DiskLiveness", _ -> faults.areDisksIntact(/* requiresMarkers= */ true));
    workload.setStopped(false);
  }

  /** Waits until each shard has committed a new command. */
  private void awaitCommits(String invariantName) {
    long startMillis = cluster.scheduler.getNowMillis();
    awaitCondition(
        invariantName,
        shard -> {
          SimulatedServer leader = cluster.findLeader(shard);
          if (leader != null && cluster.scheduler.getNowMillis() % 100 < 5) {
            cluster.proposeCommand(leader, shard, 1);
          }
          long index = cluster.getCommitIndex(shard);
          return index > 0
              && !cluster.checkers.get(shard).isRecovering()
              && cluster.checkers.get(shard).getCommittedEntry(index).payload()
                  instanceof Command command
              && command.proposedAtMillis > startMillis;
        });
  }

  private Stream<SimulatedServer> streamVoters(int shard) {
    return cluster.moves.getRecord(shard).assignment().voterNames().stream()
        .map(cluster::getServer);
  }

  private boolean doVotersKnowLeader(int shard) {
    SimulatedServer leader = cluster.findLeader(shard);
    return leader != null
        && streamVoters(shard)
            .allMatch(
                server ->
                    server.replicas[shard] != null
                        && leader.name.equals(server.getStatus(shard).leaderName()));
  }

  private boolean areVotersCurrent(int shard) {
    return streamVoters(shard)
        .map(server -> server.replicas[shard])
        .allMatch(
            replica ->
                replica != null
                    && replica.hasState
                    && replica.appliedEntries.digest
                        == cluster.checkers.get(shard).getCommittedEntries().digest
                    && !replica.hasPendingReads());
  }

  private void awaitCondition(String invariantName, Predicate<Integer> condition) {
    cluster.trace("await", invariantName);
    var pendingShards = new ArrayList<>(IntStream.range(0, cluster.shardCount).boxed().toList());
    BooleanSupplier isDone =
        () -> {
          pendingShards.removeIf(condition);
          return pendingShards.isEmpty();
        };
    if (!cluster.scheduler.runUntil(isDone, LIVENESS_TIMEOUT_MILLIS)) {
      int shard = pendingShards.getFirst();
      var details = new StringBuilder("shard=" + shard + " " + cluster.moves.getRecord(shard));
      for (SimulatedServer server : cluster.servers) {
        if (server.replicas[shard] != null) {
          details.append("\n").append(server.name).append(" ").append(server.getStatus(shard));
        }
      }
      throw new InvariantViolation(invariantName, details.toString());
    }
  }
}
