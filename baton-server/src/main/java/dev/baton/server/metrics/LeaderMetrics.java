package dev.baton.server.metrics;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.RateLimiter;
import dev.baton.core.port.ShardMetrics;
import dev.baton.gateway.ProviderStatus;
import dev.baton.protocol.CallCounters;
import dev.baton.protocol.TaskState;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records the measurements of all shards that this server leads. */
public final class LeaderMetrics implements ShardMetrics {
  private static final Logger logger = LoggerFactory.getLogger(LeaderMetrics.class);
  private static final List<Duration> LATENCY_BUCKETS =
      IntStream.of(5, 10, 25, 50, 75, 100, 150, 250, 500, 1_000, 2_500, 10_000)
          .mapToObj(Duration::ofMillis)
          .toList();

  private static final double MAX_FAILURE_LOGS_PER_SECOND = 0.1;

  private final RateLimiter failureLogLimiter = RateLimiter.create(MAX_FAILURE_LOGS_PER_SECOND);
  private final Stopwatch uptime = Stopwatch.createStarted();
  private final Timer commitLatency;
  private final Timer sendDelay;
  private final Counter fencedUpdates;
  private final Counter fencedCalls;
  private final Counter readFailures;
  private final Counter scheduleSkips;
  private final TaskTypeMetrics taskTypes;

  public LeaderMetrics(MeterRegistry registry) {
    taskTypes = new TaskTypeMetrics(registry);
    commitLatency =
        registerTimer(
            registry, "baton.commit.latency", "Time from a log entry's proposal to its apply.");
    sendDelay =
        registerTimer(
            registry, "baton.call.delay", "Time from the leader's receipt of a call to its send.");
    var refusals =
        Counter.builder("baton.stale.refusals")
            .description("Worker updates and provider calls that fencing refused.")
            .withRegistry(registry);
    fencedUpdates = refusals.withTag("kind", "update");
    fencedCalls = refusals.withTag("kind", "call");
    readFailures =
        Counter.builder("baton.store.read.failures")
            .description("Reads of a shard's store that failed.")
            .register(registry);
    scheduleSkips =
        Counter.builder("baton.schedule.skips")
            .description("Times that a schedule advanced without starting a task.")
            .register(registry);
  }

  private static Timer registerTimer(MeterRegistry registry, String name, String description) {
    return Timer.builder(name)
        .description(description)
        .serviceLevelObjectives(LATENCY_BUCKETS.toArray(Duration[]::new))
        .register(registry);
  }

  @Override
  public void recordCommitLatency(long nanos) {
    commitLatency.record(Duration.ofNanos(nanos));
  }

  @Override
  public void recordSendDelay(long nanos) {
    sendDelay.record(Duration.ofNanos(nanos));
  }

  @Override
  public void recordFencedUpdate() {
    fencedUpdates.increment();
  }

  @Override
  public void recordFencedCall() {
    fencedCalls.increment();
  }

  @Override
  public void recordHistoryReadFailure(int shard, RuntimeException cause) {
    readFailures.increment();
    logger.warn("Cannot read a history of shard={} for a worker; retrying", shard, cause);
  }

  @Override
  public void recordQueryFailure(int shard, RuntimeException cause) {
    readFailures.increment();
    if (failureLogLimiter.tryAcquire()) {
      logger.warn("Cannot read the store of shard={} for a query", shard, cause);
    }
  }

  @Override
  public void recordOfferedType(String type) {
    taskTypes.registerType(type);
  }

  @Override
  public void recordTaskStart(String type) {
    taskTypes.recordStart(type);
  }

  @Override
  public void recordScheduleSkip() {
    scheduleSkips.increment();
  }

  @Override
  public void recordTaskOutcome(String type, TaskState state, long ageMillis) {
    taskTypes.recordOutcome(type, state, ageMillis);
  }

  public long getSentCallCount() {
    return sendDelay.count();
  }

  /** Returns the totals that this server shares with the others. */
  public CallCounters buildCallCounters(List<ProviderStatus> providers) {
    return CallCounters.newBuilder()
        .setSampledAtMillis(uptime.elapsed().toMillis())
        .setCallCount(
            providers.stream()
                .flatMap(provider -> provider.attemptCounts().values().stream())
                .reduce(0L, Long::sum))
        .setOpenCallCount(providers.stream().mapToInt(ProviderStatus::openCallCount).sum())
        .setDelaySampleCount(sendDelay.count())
        .setDelaySumMicros((long) sendDelay.totalTime(TimeUnit.MICROSECONDS))
        .build();
  }
}
