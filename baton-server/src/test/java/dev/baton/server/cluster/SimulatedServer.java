package dev.baton.server.cluster;

import dev.baton.protocol.NodeStatus;
import dev.baton.protocol.Stage;
import dev.baton.protocol.StageDelay;
import java.util.Random;

/**
 * A fluid queueing model of one server with its workers, disk and links. Its utilizations are those
 * of 30,000 calls/s on 8 cores a region. A capacity of 1 is the usual one.
 */
final class SimulatedServer {
  private static final double ROUND_TRIP_SECONDS = 0.06;
  private static final double RETRANSMISSION_SECONDS = 0.25;
  private static final double CPU_WINDOW_SECONDS = 0.5;
  private static final int PACKETS_PER_ROUND_TRIP = 8;
  private static final double MEAN_SECONDS_BETWEEN_PAUSES = 20;

  /** A queue whose delay grows while its utilization exceeds 1. */
  private static final class FluidQueue {
    private static final double MAX_BACKLOG_SECONDS = 10;

    double backlogSeconds;
    double utilization;

    void advance(double newUtilization, double stepSeconds) {
      utilization = newUtilization;
      double growthSeconds = stepSeconds * (1 - 1 / Math.max(utilization, 0.2));
      backlogSeconds = Math.clamp(backlogSeconds + growthSeconds, 0, MAX_BACKLOG_SECONDS);
    }

    double getDelaySeconds() {
      return backlogSeconds + 0.003 / (1 - Math.min(utilization, 0.97));
    }
  }

  double cpuCapacity = 1;
  double workerCapacity = 1;
  double diskCapacity = 1;
  double linkCapacity = 1;

  /** The utilization of the usual cores by work that no move removes, such as clients' requests. */
  double extraCpuUtilization;

  double syncSeconds;
  double extraRoundTripSeconds;
  double lossRatio;
  double jitterSeconds;
  double providerRoundTripSeconds = 0.02;
  boolean isProviderReachable = true;
  boolean ignoresHandovers;
  boolean isRunning = true;

  /** The fields that the model does not compute. */
  final NodeStatus.Builder baseStatus = NodeStatus.newBuilder().setReady(true);

  private final FluidQueue cpu = new FluidQueue();
  private final FluidQueue workers = new FluidQueue();
  private final FluidQueue disk = new FluidQueue();
  private final FluidQueue outboundLink = new FluidQueue();
  private final FluidQueue inboundLink = new FluidQueue();
  private final Random random;
  private double networkSeconds;
  private double cpuRatio;

  SimulatedServer(Random random) {
    this.random = random;
  }

  /** {@code load} is 1 at the peak, and {@code leaderShare} is 1 with a third of the shards. */
  void advance(double load, double leaderShare, double stepSeconds) {
    cpu.advance(
        (load * (0.55 + 0.2 * leaderShare) + extraCpuUtilization) / cpuCapacity, stepSeconds);
    workers.advance(load * 0.15 * leaderShare / workerCapacity, stepSeconds);
    disk.advance(load * 0.2 / diskCapacity, stepSeconds);
    outboundLink.advance(load * 0.1 * leaderShare / linkCapacity, stepSeconds);
    inboundLink.advance(load * 0.05 * (3 - leaderShare) / linkCapacity, stepSeconds);
    cpuRatio += (Math.min(cpu.utilization, 1) - cpuRatio) * stepSeconds / CPU_WINDOW_SECONDS;
    if (random.nextDouble() < stepSeconds / MEAN_SECONDS_BETWEEN_PAUSES) {
      (random.nextBoolean() ? cpu : workers).backlogSeconds += random.nextDouble(0.15);
    }
    networkSeconds =
        ROUND_TRIP_SECONDS + extraRoundTripSeconds + 2 * jitterSeconds * random.nextDouble();
    for (int packet = 0; packet < PACKETS_PER_ROUND_TRIP; packet++) {
      networkSeconds += random.nextDouble() < lossRatio ? RETRANSMISSION_SECONDS : 0;
    }
  }

  /** The workers load the runnable tasks of a new shard. */
  void recordNewShard(double load) {
    workers.backlogSeconds += 0.15 * load;
    cpu.backlogSeconds += 0.02 * load;
  }

  /** Returns what this server adds to the commits of a leader that needs its acknowledgement. */
  double getFollowerDelaySeconds() {
    return getReplicationSeconds() - ROUND_TRIP_SECONDS + getDiskSeconds();
  }

  double getCommitSeconds(double followerDelaySeconds) {
    return cpu.getDelaySeconds()
        + outboundLink.getDelaySeconds()
        + networkSeconds
        + followerDelaySeconds;
  }

  double getCallDelaySeconds(double followerDelaySeconds) {
    return getCommitSeconds(followerDelaySeconds)
        + workers.getDelaySeconds()
        + (isProviderReachable ? providerRoundTripSeconds : 60);
  }

  /** Statuses pass the queues, apart from the link's buffer of 100 ms. */
  double getStatusDelaySeconds() {
    return networkSeconds / 2 + Math.min(0.1, outboundLink.backlogSeconds);
  }

  NodeStatus.Builder buildStatus(boolean isLeader, double followerDelaySeconds) {
    NodeStatus.Builder status =
        baseStatus
            .clone()
            .setCpuPercent((int) (100 * cpuRatio))
            .setUsedMillicores((int) (8_000 * cpuCapacity * cpuRatio))
            .setIdleMillicores((int) (8_000 * cpuCapacity * (1 - cpuRatio)));
    addDelay(status, Stage.STAGE_THREADS, cpu.getDelaySeconds());
    addDelay(status, Stage.STAGE_DISK, getDiskSeconds());
    addDelay(status, Stage.STAGE_WORKERS, workers.getDelaySeconds());
    addDelay(status, Stage.STAGE_REPLICATION, getReplicationSeconds() + ROUND_TRIP_SECONDS);
    addDelay(status, Stage.STAGE_PROVIDER_CONNECTION, isProviderReachable ? 0 : 60);
    addDelay(status, Stage.STAGE_PROVIDER_PATH, providerRoundTripSeconds);
    if (isLeader) {
      addDelay(status, Stage.STAGE_COMMITS, getCommitSeconds(followerDelaySeconds));
    }
    return status;
  }

  private double getDiskSeconds() {
    return disk.getDelaySeconds() + syncSeconds;
  }

  private double getReplicationSeconds() {
    return cpu.getDelaySeconds() + inboundLink.getDelaySeconds() + networkSeconds;
  }

  private static void addDelay(NodeStatus.Builder status, Stage stage, double seconds) {
    status.addDelays(StageDelay.newBuilder().setStage(stage).setMillis((int) (1000 * seconds)));
  }
}
