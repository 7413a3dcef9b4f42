package dev.baton.server.cluster;

import dev.baton.protocol.NodeStatus;
import dev.baton.protocol.ServerLoad;
import dev.baton.protocol.StageDelay;
import java.util.random.RandomGenerator;

/** A fluid model of one server: its CPU and its workers are queues, and its other delays fixed. */
final class SimulatedServer {
  static final double TICK_SECONDS = NodeMonitor.TICK_INTERVAL.toMillis() / 1_000.0;

  /** Admission can refuse new tasks, but not the calls of the running ones. */
  private static final double MIN_ADMITTED_SHARE = 0.7;

  private static final double TARGET_DELAY_SECONDS = 0.1;
  private static final double MAX_BACKLOG_SECONDS = 10;

  /** A mean of about a second, of a value that is sampled in each tick. */
  private static final class MovingMean {
    private double mean;

    double addSample(double value) {
      mean += 2 * TICK_SECONDS * (value - mean);
      return mean;
    }

    StageDelay addDelay(double standingMillis, double pauseMillis) {
      return StageDelay.newBuilder()
          .setStandingMillis((int) standingMillis)
          .setMeanMillis((int) addSample(standingMillis + pauseMillis))
          .build();
    }
  }

  final String name;

  /** The fields of the status that the model does not compute. */
  final NodeStatus.Builder status = NodeStatus.newBuilder().setReady(true);

  double coreCount = 2;
  double speed = 1;

  /** The CPU that clients' requests take, beyond that of the calls. */
  double clientCores;

  double workerCallsPerSecond = Double.POSITIVE_INFINITY;
  int threadDelayMillis;

  /** The mean wait for the end of a pause of the process. */
  int schedulingDelayMillis;

  int workerDelayMillis;
  int linkDelayMillis;
  int diskDelayMillis;
  int providerPathMillis = 20;

  /** The share of its shards' offered calls that this server makes. */
  double admittedShare = 1;

  private double backlogSeconds;
  private double workerBacklogSeconds;
  private double callDelayMillis;
  private final MovingMean threads = new MovingMean();
  private final MovingMean disk = new MovingMean();
  private final MovingMean commits = new MovingMean();
  private final MovingMean replication = new MovingMean();
  private final MovingMean workers = new MovingMean();
  private final MovingMean usedCores = new MovingMean();
  private final MovingMean calls = new MovingMean();

  SimulatedServer(String name) {
    this.name = name;
  }

  /** Adds work that takes {@code coreSeconds} on a machine of the usual speed. */
  void addWork(double coreSeconds) {
    backlogSeconds += coreSeconds / speed / coreCount;
  }

  double getCallDelayMillis() {
    return callDelayMillis;
  }

  /** {@code noise} scales the random errors, retransmissions and pauses; 1 is a bad day. */
  ServerLoad runTick(
      double shardCores, double callsPerSecond, double noise, RandomGenerator random) {
    double demand =
        (shardCores + clientCores) / speed / coreCount * (1 + 0.1 * noise * random.nextGaussian());
    double pauseMillis =
        random.nextDouble() < noise * TICK_SECONDS / 20 ? random.nextDouble(200, 1_000) : 0;
    backlogSeconds =
        Math.clamp(
            backlogSeconds + (demand - 1) * TICK_SECONDS + demand * pauseMillis / 4_000,
            0,
            MAX_BACKLOG_SECONDS);
    workerBacklogSeconds =
        Math.clamp(
            workerBacklogSeconds + (callsPerSecond / workerCallsPerSecond - 1) * TICK_SECONDS,
            0,
            MAX_BACKLOG_SECONDS);
    double utilization = backlogSeconds > 0 ? 1 : Math.clamp(demand, 0, 1);
    admittedShare =
        Math.clamp(
            admittedShare + (backlogSeconds > TARGET_DELAY_SECONDS ? -0.01 : 0.01),
            MIN_ADMITTED_SHARE,
            1);

    double threadMillis =
        threadDelayMillis + 1_000 * backlogSeconds + 30 * Math.pow(utilization, 8);
    double jitterMillis = 30 * noise * random.nextExponential();
    double journalMillis = threadMillis + linkDelayMillis + diskDelayMillis + jitterMillis;
    double workerMillis = 1_000 * workerBacklogSeconds + workerDelayMillis;
    boolean isLeader = status.getLeaderTermsCount() > 0;
    callDelayMillis = isLeader ? journalMillis + workerMillis + providerPathMillis / 2.0 : 0;
    ServerLoad.Builder load =
        ServerLoad.newBuilder()
            .setScheduling(StageDelay.newBuilder().setMeanMillis(schedulingDelayMillis))
            .setShardThreads(threads.addDelay(threadMillis, pauseMillis))
            .setDisk(disk.addDelay(diskDelayMillis, 0))
            .setCommits(commits.addDelay(isLeader ? journalMillis : 0, pauseMillis))
            .setReplication(replication.addDelay(journalMillis, pauseMillis))
            .setWorkers(workers.addDelay(workerMillis, 0))
            .putProviderRoundTripMillis("card", providerPathMillis)
            .setCpuUsedMillicores(
                (int) (1_000 * Math.min(coreCount, usedCores.addSample(utilization * coreCount))))
            .setCpuAvailableMillicores((int) (1_000 * coreCount))
            .setCallsPerSecond((int) calls.addSample(callsPerSecond / Math.max(1, demand)));
    return load.build();
  }
}
