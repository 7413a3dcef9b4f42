package dev.baton.simulation.raft;

import dev.baton.raft.Event;
import dev.baton.raft.Message;
import dev.baton.raft.RaftOptions;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * Prints the simulated phases of a takeover for each election design, and the false takeovers for
 * each failure timeout. Usage, in the module's directory: {@code TakeoverBenchmark}.
 */
public final class TakeoverBenchmark {
  private static final int SHARD_COUNT = 8;
  private static final int TRIAL_COUNT = 120;
  private static final int PROPOSAL_INTERVAL_MILLIS = 10;
  private static final int NOISE_DURATION_MINUTES = 30;

  private final ClusterFixture fixture;
  private final SimulatedCluster cluster;
  private final boolean isTransferInFirstBatch;
  private final SimulatedServer[] successors = new SimulatedServer[SHARD_COUNT];
  private final long[] transferIndexes = new long[SHARD_COUNT];
  private final long[] firstIndexes = new long[SHARD_COUNT];
  private final boolean[] isTakenOver = new boolean[SHARD_COUNT];

  /** The last time of a first vote request, an election and a committed ownership transfer. */
  private final long[] phaseEndMillis = new long[3];

  private TakeoverBenchmark(int trial, RaftOptions options, boolean isTransferInFirstBatch) {
    this.isTransferInFirstBatch = isTransferInFirstBatch;
    cluster = createCluster(trial, options, SHARD_COUNT);
    // Each of the three regions fails in a third of the trials.
    for (int i = 0; i < 3; i++) {
      for (int j = 0; j < 3; j++) {
        cluster.network.delayMillis[i][j] = 20 + 10 * ((i + j + trial) % 3);
      }
    }
    fixture = new ClusterFixture(cluster);
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      successors[shard] = shard % 2 == 0 ? fixture.b : fixture.c;
      successors[shard].getReplica(shard).setPriority(1);
    }
  }

  public static void main(String[] arguments) throws Exception {
    List<SourcePatch> designs = SourcePatch.readPatches("election-designs.txt");
    System.out.println(
        "| Design | Campaign | Elected | Ownership committed | Elections for each shard |");
    for (long lagMillis : new long[] {0, 100}) {
      System.out.println("One follower lags by " + lagMillis + " ms:");
      printRow(
          "A pre-vote round at the timeout",
          designs
              .get(0)
              .runPatched(TakeoverBenchmark.class, "measureDesign", 400, 400, 1, lagMillis));
      printRow(
          "Suspicion shared at the timeout", measureDesign(new long[] {400, 400, 1, lagMillis}));
      printRow("Default", measureDesign(new long[] {200, 400, 1, lagMillis}));
      printRow(
          "No forwarding, handover afterward",
          designs
              .get(1)
              .runPatched(TakeoverBenchmark.class, "measureDesign", 200, 400, 1, lagMillis));
      printRow(
          "Ownership after the first commit", measureDesign(new long[] {200, 400, 0, lagMillis}));
    }
    System.out.println(
        "| Failure timeout | Campaign | Elected | Ownership committed | Elections for each shard | False takeovers: 1% loss | 5% loss | pauses |");
    for (long timeoutMillis : new long[] {150, 200, 300, 400, 500}) {
      printRow(
          timeoutMillis + " ms",
          measureDesign(new long[] {timeoutMillis / 2, timeoutMillis, 1, 0})
              + " | "
              + designs
                  .get(2)
                  .runPatched(TakeoverBenchmark.class, "measureFalseTakeovers", timeoutMillis));
    }
    printRow(
        "400 ms, or 300 ms for a regular peer",
        " | | | | " + measureFalseTakeovers(new long[] {400}));
  }

  /** {@code arguments} holds the failure timeout. */
  static String measureFalseTakeovers(long[] arguments) {
    RaftOptions options =
        RaftOptions.DEFAULT.withFailureDetection(50, arguments[0] / 2, arguments[0]);
    return "%d | %d | %d"
        .formatted(
            countFalseTakeovers(options, 0.01, 0),
            countFalseTakeovers(options, 0.05, 0),
            countFalseTakeovers(options, 0, 300));
  }

  /**
   * Returns the median and the maximum of each phase's end.
   *
   * @param arguments the suspicion timeout, the failure timeout, 1 if the ownership transfer is
   *     sent with the term's first entry, and how much earlier one follower stops receiving
   */
  static String measureDesign(long[] arguments) {
    RaftOptions options = RaftOptions.DEFAULT.withFailureDetection(50, arguments[0], arguments[1]);
    long[][] durations = new long[3][TRIAL_COUNT];
    double electionCount = 0;
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      var benchmark = new TakeoverBenchmark(trial, options, arguments[2] == 1);
      electionCount -= benchmark.cluster.getElectionCount();
      long failureMillis = benchmark.runTrial(arguments[3]);
      electionCount += benchmark.cluster.getElectionCount();
      for (int phase = 0; phase < 3; phase++) {
        durations[phase][trial] = benchmark.phaseEndMillis[phase] - failureMillis;
      }
    }
    var row = new StringBuilder();
    for (long[] values : durations) {
      Arrays.sort(values);
      row.append(values[TRIAL_COUNT / 2])
          .append(" / ")
          .append(values[TRIAL_COUNT - 1])
          .append(" | ");
    }
    return row + String.format(Locale.ROOT, "%.2f", electionCount / TRIAL_COUNT / SHARD_COUNT);
  }

  /** Isolates server a under load, and returns the time of that failure. */
  private long runTrial(long lagMillis) {
    Scheduler scheduler = cluster.scheduler;
    scheduler.repeatTask(
        PROPOSAL_INTERVAL_MILLIS,
        () ->
            IntStream.range(0, SHARD_COUNT)
                .forEach(shard -> cluster.proposeCommand(fixture.a, shard, 1_000)));
    scheduler.runFor(200 + cluster.random.nextInt(50));
    cluster.network.cutLink(fixture.a, fixture.c);
    scheduler.runFor(lagMillis);
    cluster.network.isolateServer(fixture.a);
    long failureMillis = scheduler.getNowMillis();
    var campaigningShards = new HashSet<Integer>();
    cluster.network.observer =
        envelope -> {
          for (Message message : envelope.messages()) {
            if (message.body() instanceof Message.VoteRequest
                && campaigningShards.add(message.shard())) {
              phaseEndMillis[0] = scheduler.getNowMillis();
            }
          }
        };
    cluster.eventObserver = this::handleEvent;
    fixture.waitUntil(() -> IntStream.range(0, SHARD_COUNT).allMatch(shard -> isTakenOver[shard]));
    return failureMillis;
  }

  private void handleEvent(SimulatedServer server, Event event) {
    int shard = event.shard();
    boolean isSuccessor = server.equals(successors[shard]);
    if (event instanceof Event.Elected election) {
      phaseEndMillis[1] = cluster.scheduler.getNowMillis();
      firstIndexes[shard] = election.firstIndex();
      if (isSuccessor && isTransferInFirstBatch) {
        proposeTransfer(server, shard);
      }
    } else if (event instanceof Event.EntriesCommitted committed
        && !server.equals(fixture.a)
        && server.equals(cluster.findLeader(shard))
        && committed.lastIndex() >= firstIndexes[shard]) {
      if (!isSuccessor) {
        server.runInput(() -> server.getReplica(shard).transferLeadership(successors[shard].name));
      } else if (transferIndexes[shard] == 0) {
        proposeTransfer(server, shard);
      } else if (committed.lastIndex() >= transferIndexes[shard]) {
        isTakenOver[shard] = true;
        phaseEndMillis[2] = cluster.scheduler.getNowMillis();
      }
    }
  }

  private void proposeTransfer(SimulatedServer leader, int shard) {
    cluster.proposeCommand(leader, shard, 1_000);
    transferIndexes[shard] = leader.getStatus(shard).lastPosition().index();
  }

  /** With pauses, each server stops every 10 s for a random time up to {@code maxPauseMillis}. */
  private static int countFalseTakeovers(
      RaftOptions options, double lossProbability, int maxPauseMillis) {
    SimulatedCluster cluster = new ClusterFixture(createCluster(0, options, 1)).cluster;
    cluster.network.jitterMillis = 20;
    cluster.network.lossProbability = lossProbability;
    int initialCount = cluster.getElectionCount();
    for (int i = 0; i < NOISE_DURATION_MINUTES * 6; i++) {
      for (SimulatedServer server :
          maxPauseMillis == 0 ? List.<SimulatedServer>of() : cluster.servers) {
        int startMillis = cluster.random.nextInt(9_000);
        cluster.scheduler.scheduleTask(startMillis, () -> server.setPaused(true));
        cluster.scheduler.scheduleTask(
            (long) startMillis + cluster.random.nextInt(maxPauseMillis),
            () -> server.setPaused(false));
      }
      cluster.scheduler.runFor(10_000);
    }
    return cluster.getElectionCount() - initialCount;
  }

  private static SimulatedCluster createCluster(long seed, RaftOptions options, int shardCount) {
    var cluster = new SimulatedCluster(seed, options, 10, 3, 3, shardCount);
    cluster.network.isOrdered = true;
    cluster.network.jitterMillis = 2;
    cluster.servers.forEach(server -> server.disk.maxSyncMillis = 8);
    return cluster;
  }

  private static void printRow(String name, String values) {
    System.out.println("| " + name + " | " + values + " |");
  }
}
