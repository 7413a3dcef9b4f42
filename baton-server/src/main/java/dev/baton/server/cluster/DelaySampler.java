package dev.baton.server.cluster;

<<<<<<< HEAD
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Stopwatch;
import com.google.common.primitives.Ints;
import dev.baton.protocol.ServerDelays;
import dev.baton.server.shard.LocalShards;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Optional;

/** Measures this server's delays in consecutive periods. Not thread-safe. */
public final class DelaySampler {
  private static final Duration MIN_PERIOD = Duration.ofSeconds(1);

  private final LocalShards localShards;
  private final Timer commitLatency;
  private final Stopwatch sinceLastSample = Stopwatch.createStarted();
  private long lastCommitCount;
  private double lastCommitSumMillis;
  private int meanCommitMillis;

  public DelaySampler(LocalShards localShards, Timer commitLatency) {
    this.localShards = localShards;
    this.commitLatency = commitLatency;
  }

  /** Returns a sample once a second. A pause of the process yields only one. */
  Optional<ServerDelays> pollSample(boolean leadsAnyShard) {
    Duration period = sinceLastSample.elapsed();
    if (period.compareTo(MIN_PERIOD) < 0) {
      return Optional.empty();
    }
    sinceLastSample.reset().start();
    long commitCount = commitLatency.count();
    double commitSumMillis = commitLatency.totalTime(MILLISECONDS);
    // A leader that is idle or very slow has periods without a commit, which repeat the last mean.
    if (!leadsAnyShard) {
      meanCommitMillis = 0;
    } else if (commitCount > lastCommitCount) {
      meanCommitMillis =
          (int) ((commitSumMillis - lastCommitSumMillis) / (commitCount - lastCommitCount));
    }
    lastCommitCount = commitCount;
    lastCommitSumMillis = commitSumMillis;
    return Optional.of(
        ServerDelays.newBuilder()
            .setThreadLagMillis(Ints.saturatedCast(localShards.takeMedianThreadLagMillis(period)))
            .setCommitLatencyMillis(meanCommitMillis)
            .build());
||||||| 866e7f8
=======
import static dev.baton.protocol.Stage.STAGE_COMMITS;
import static dev.baton.protocol.Stage.STAGE_DISK;
import static dev.baton.protocol.Stage.STAGE_PROVIDER_CONNECTION;
import static dev.baton.protocol.Stage.STAGE_PROVIDER_PATH;
import static dev.baton.protocol.Stage.STAGE_REPLICATION;
import static dev.baton.protocol.Stage.STAGE_THREADS;
import static dev.baton.protocol.Stage.STAGE_WORKERS;

import com.google.common.collect.Maps;
import dev.baton.core.port.WorkerSession;
import dev.baton.gateway.HttpEffectGateway;
import dev.baton.protocol.NodeStatus;
import dev.baton.protocol.Stage;
import dev.baton.protocol.StageDelay;
import dev.baton.replica.ReplicaHost;
import dev.baton.server.shard.LocalShards;
import dev.baton.server.shard.ShardHost;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** Measures how long a call waits in each {@link Stage} on this server. */
public final class DelaySampler {
  private static final long UNREACHABLE_MILLIS = Duration.ofMinutes(1).toMillis();

  /** Every change of a status is sent to every server. */
  private static final int RESOLUTION_MILLIS = 25;

  private final LocalShards shards;
  private final ClusterDirectory directory;
  private final ReplicaHost replicaHost;
  private final HttpEffectGateway gateway;
  private final CpuSampler cpu;
  private final ReplicationProbe replication = new ReplicationProbe();
  private final SlowWorkerPolicy workerPolicy = new SlowWorkerPolicy();

  public DelaySampler(
      LocalShards shards,
      ClusterDirectory directory,
      ReplicaHost replicaHost,
      HttpEffectGateway gateway,
      CpuSampler cpu) {
    this.shards = shards;
    this.directory = directory;
    this.replicaHost = replicaHost;
    this.gateway = gateway;
    this.cpu = cpu;
  }

  /** Must always be called by the same thread. */
  void addMeasurements(NodeStatus.Builder status, List<Integer> caughtUpShards, long nowNanos) {
    replication.probeIfDue(
        shards.getHosts().stream()
            .filter(host -> caughtUpShards.contains(host.getIndex()))
            .map(ShardHost::getReplica)
            .toList(),
        directory.getLocalNodeName(),
        directory.getPlacement(),
        nowNanos);
    assessWorkers(nowNanos);

    CpuSampler.Usage usage = cpu.getUsage();
    status
        .setCpuPercent(usage.cpuPercent())
        .setUsedMillicores(usage.usedMillicores())
        .setIdleMillicores(usage.idleMillicores());
    addDelay(
        status,
        STAGE_THREADS,
        findMedian(shards.listThreadLags().stream().mapToLong(Duration::toMillis)));
    addDelay(status, STAGE_DISK, OptionalLong.of(replicaHost.getDiskDelay().toMillis()));
    addDelay(status, STAGE_WORKERS, workerPolicy.findRegionDelayMillis());
    addDelay(
        status,
        STAGE_COMMITS,
        findMedian(
            shards.getHosts().stream()
                .filter(host -> host.getLeaderTerm() != 0)
                .mapToLong(host -> host.getCommitDelayMillis(nowNanos))));
    addDelay(status, STAGE_REPLICATION, replication.findDelayMillis(nowNanos));

    Set<String> unreachable = Set.copyOf(status.getUnreachableProvidersList());
    Map<String, Long> connectionMillis = new TreeMap<>();
    gateway.getRespondingProviders().forEach(provider -> connectionMillis.put(provider, 0L));
    unreachable.forEach(provider -> connectionMillis.put(provider, UNREACHABLE_MILLIS));
    connectionMillis.forEach(
        (provider, millis) -> addDelay(status, STAGE_PROVIDER_CONNECTION, provider, millis));
    gateway
        .getPathDelaysMillis()
        .forEach((provider, millis) -> addDelay(status, STAGE_PROVIDER_PATH, provider, millis));
  }

  private void assessWorkers(long nowNanos) {
    List<WorkerSession> localWorkers =
        shards.listWorkers().stream()
            .filter(worker -> worker.getHello().getRegion().equals(directory.getLocalRegion()))
            .toList();
    workerPolicy.recordDelays(
        Maps.toMap(
            localWorkers,
            worker -> worker.getPingDelayMillis(nowNanos) + worker.getQueueingDelayMillis()),
        nowNanos);
    shards.setSlowWorkers(workerPolicy.listSlowWorkers());
  }

  /** One busy shard or one retransmission does not make a server slow. */
  private static OptionalLong findMedian(LongStream values) {
    long[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? OptionalLong.empty() : OptionalLong.of(sorted[sorted.length / 2]);
  }

  private static void addDelay(NodeStatus.Builder status, Stage stage, OptionalLong delayMillis) {
    delayMillis.ifPresent(millis -> addDelay(status, stage, "", millis));
  }

  private static void addDelay(
      NodeStatus.Builder status, Stage stage, String provider, long millis) {
    status.addDelays(
        StageDelay.newBuilder()
            .setStage(stage)
            .setProvider(provider)
            .setMillis(Math.clamp(millis - millis % RESOLUTION_MILLIS, 0, Integer.MAX_VALUE)));
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
  }
}
