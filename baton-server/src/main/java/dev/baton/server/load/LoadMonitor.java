package dev.baton.server.load;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import dev.baton.core.port.DelayMeter;
import dev.baton.core.port.WorkerSession;
import dev.baton.protocol.ServerLoad;
import dev.baton.replica.Journal;
import dev.baton.server.shard.LocalShards;
import dev.baton.server.shard.ShardHost;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** Measures this server's {@link ServerLoad}. */
public final class LoadMonitor {
  public static final Duration TICK_INTERVAL = Duration.ofMillis(25);

  private static final int TICKS_PER_CAPACITY_SAMPLE = 10;

  /** A tick that is later than this shows a pause of the process, and not a wait for a core. */
  private static final long MIN_PAUSE_NANOS = Duration.ofMillis(20).toNanos();

  private final String region;
  private final LocalShards shards;
  private final Journal journal;
  private final LongSupplier callCount;
  private final Supplier<Map<String, Long>> providerRoundTripsMillis;
  private final List<ExecutorProbe> shardProbes;
  private final List<ExecutorProbe> raftProbes;
  private final DelayWindow scheduling = new DelayWindow();
  private final DelayWindow http = new DelayWindow();
  private final DelayWindow shardThreads = new DelayWindow();
  private final DelayWindow raft = new DelayWindow();
  private final DelayWindow disk = new DelayWindow();
  private final DelayWindow commits = new DelayWindow();
  private final DelayWindow replication = new DelayWindow();
  private final DelayWindow workers = new DelayWindow();
  private final LatencyBaseline commitBaseline = new LatencyBaseline();
  private final ReplicationProbe replicationProbe = new ReplicationProbe();
  private final CapacityMeter capacityMeter = new CapacityMeter();
  private volatile List<ExecutorProbe> httpProbes = List.of();
  private volatile ServerLoad load = ServerLoad.getDefaultInstance();
  private long lastTickNanos;
  private long pausedNanos;
  private long tickCount;

  /** {@code callCount} supplies the number of calls that this server has sent. */
  public LoadMonitor(
      String region,
      LocalShards shards,
      Journal journal,
      LongSupplier callCount,
      Supplier<Map<String, Long>> providerRoundTripsMillis) {
    this.providerRoundTripsMillis = providerRoundTripsMillis;
    this.region = region;
    this.shards = shards;
    this.journal = journal;
    this.callCount = callCount;
    shardProbes = createProbes(shards.listThreads());
    raftProbes = createProbes(List.of(journal.getRaftExecutor()));
  }

  /** Sets the event loops that serve clients. */
  public void setHttpEventLoops(List<? extends Executor> eventLoops) {
    httpProbes = createProbes(eventLoops);
  }

  /** Returns the value of the last tick. It is thread-safe. */
  public ServerLoad getLoad() {
    return load;
  }

  /** Must always be called by the same thread, on which nothing may block. */
  public void tick() {
    long nowNanos = System.nanoTime();
    long elapsedNanos = tickCount == 0 ? TICK_INTERVAL.toNanos() : nowNanos - lastTickNanos;
    long lateNanos = Math.max(0, elapsedNanos - TICK_INTERVAL.toNanos());
    pausedNanos += lateNanos >= MIN_PAUSE_NANOS ? lateNanos : 0;
    // Work that arrives during a pause waits for half of it on average.
    scheduling.recordSample(NANOSECONDS.toMillis(lateNanos) / 2, elapsedNanos);
    http.recordSample(sampleMaxDelayMillis(httpProbes, nowNanos), elapsedNanos);
    shardThreads.recordSample(sampleMaxDelayMillis(shardProbes, nowNanos), elapsedNanos);
    raft.recordSample(sampleMaxDelayMillis(raftProbes, nowNanos), elapsedNanos);
    disk.recordSample(journal.getWriteDelay().toMillis(), elapsedNanos);
    List<DelayMeter> commitMeters =
        shards.getHosts().stream()
            .filter(host -> host.getLeaderTerm() != 0)
            .map(ShardHost::getCommitMeter)
            .toList();
    commits.recordSample(commitBaseline.sampleExcessMillis(commitMeters, nowNanos), elapsedNanos);
    replication.recordSample(
        replicationProbe.sampleDelayMillis(shards.getHosts(), nowNanos), elapsedNanos);
    workers.recordSample(measureWorkerDelayMillis(), elapsedNanos);
    ServerLoad.Builder builder =
        load.toBuilder()
            .setScheduling(scheduling.computeDelay())
            .setHttp(http.computeDelay())
            .setShardThreads(shardThreads.computeDelay())
            .setRaft(raft.computeDelay())
            .setDisk(disk.computeDelay())
            .setCommits(commits.computeDelay())
            .setMinCommitLatencyMillis(
                commitMeters.isEmpty() ? 0 : Ints.saturatedCast(commitBaseline.getBaselineMillis()))
            .setReplication(replication.computeDelay())
            .clearProviderRoundTripMillis()
            .putAllProviderRoundTripMillis(
                Maps.transformValues(providerRoundTripsMillis.get(), Ints::saturatedCast))
            .setWorkers(workers.computeDelay());
    if (tickCount++ % TICKS_PER_CAPACITY_SAMPLE == 0) {
      capacityMeter.measureCapacity(builder, callCount.getAsLong(), pausedNanos);
    }
    load = builder.build();
    lastTickNanos = nowNanos;
  }

  /** Tasks run in the leader's region if it has a worker. */
  private long measureWorkerDelayMillis() {
    List<? extends WorkerSession> sessions = shards.listWorkers();
    List<? extends WorkerSession> localSessions =
        shards
            .getWorkerLocality()
            .selectPreferred(sessions.stream().filter(this::isLocalWorker).toList());
    boolean hasLocalWorker = !localSessions.isEmpty();
    return computeMedian(
        (hasLocalWorker ? localSessions : sessions)
            .stream()
                .mapToLong(
                    session ->
                        session.getQueueingDelayMillis()
                            + (hasLocalWorker ? session.getPingDelayMillis() : 0)));
  }

  private boolean isLocalWorker(WorkerSession session) {
    return session.getHello().getRegion().equals(region);
  }

  static long computeMedian(LongStream values) {
    long[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[sorted.length / 2];
  }

  private static long sampleMaxDelayMillis(List<ExecutorProbe> probes, long nowNanos) {
    return probes.stream()
        .mapToLong(probe -> probe.sampleDelayMillis(nowNanos))
        .reduce(0, Math::max);
  }

  private static List<ExecutorProbe> createProbes(List<? extends Executor> executors) {
    return executors.stream().map(ExecutorProbe::new).toList();
  }
}
