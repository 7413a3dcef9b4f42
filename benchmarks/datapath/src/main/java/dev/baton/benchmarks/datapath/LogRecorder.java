package dev.baton.benchmarks.datapath;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.core.Shard;
import dev.baton.core.port.Election;
import dev.baton.core.port.StateStore;
import dev.baton.protocol.LogEntry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;

/**
 * Runs the production leader of one shard on a simulated clock, with its share of 2,000 starts/s,
 * and records its entries. The warm-up brings the tasks that would be live to their current step.
 */
final class LogRecorder {
  private static final long TERM = 1;
  private static final long TICK_INTERVAL_MILLIS = 8;
  private static final long COMMIT_LATENCY_MILLIS = 50;
  private static final long ELECTION_MILLIS = 2_000;
  private static final int PRELOAD_MILLIS = 20_000;
  private static final long STEADY_STATE_MILLIS = 40_000;
  private static final long WARM_UP_MILLIS = 90_000;
  private static final long MEASURED_MILLIS = 120_000;
  private static final long MAX_TASK_MILLIS = 2_400_000;
  private static final long START_INTERVAL_MILLIS = 1_000 * Shards.SHARD_COUNT / 2_000;

  /** Each of three replicas answers a third of 8,000 reads/s, and of the reads of results. */
  private static final int REPLICA_COUNT = 3;

  private static final long READ_INTERVAL_MILLIS =
      1_000 * Shards.SHARD_COUNT * REPLICA_COUNT / 8_000;

  private final EventLoop loop = new EventLoop();
  private final Random random = new Random(1);
  private final Payloads payloads = new Payloads(random);
  private final SimulatedGateway gateway = new SimulatedGateway(loop, random, payloads);
  private final Shard shard = Shards.createShard(loop, gateway, Runnable::run);
  private final ScriptedWorker worker =
      new ScriptedWorker(shard, loop, random, payloads, this::handleFinish);
  private final List<String> taskIdsByRank = new ArrayList<>();
  private final Recording.Writer recording;
  private long lastIndex;

  LogRecorder(StateStore store, Recording.Writer recording) {
    this.recording = recording;
    shard.loadState(store);
  }

  void recordLog() {
    shard.setWorkers(List.of(worker));
    shard.startLeading(
        (_, entry) -> loop.scheduleAction(COMMIT_LATENCY_MILLIS, () -> commitEntry(entry)),
        new Election(TERM, 0, true, _ -> false));
    loop.repeatAction(() -> TICK_INTERVAL_MILLIS, shard::tick);
    loop.runUntil(ELECTION_MILLIS);
    preloadTasks();
    loop.runUntil(STEADY_STATE_MILLIS);
    loop.repeatAction(
        () -> Math.round(START_INTERVAL_MILLIS * random.nextExponential()),
        () -> startTask(loop.getMillis(), loop.getMillis() + sampleTaskMillis()));
    loop.repeatAction(() -> READ_INTERVAL_MILLIS, () -> recordRead(sampleTaskId()));
    loop.runUntil(WARM_UP_MILLIS);
    recording.writeRecord(Recording.Kind.MEASUREMENT_START, new byte[0]);
    long warmUpCallCount = gateway.getCallCount();
    long warmUpPayloadBytes = payloads.getTotalBytes();
    loop.runUntil(WARM_UP_MILLIS + MEASURED_MILLIS);
    recording.writeRecord(
        Recording.Kind.TOTALS,
        ByteBuffer.allocate(2 * Long.BYTES)
            .putLong(gateway.getCallCount() - warmUpCallCount)
            .putLong(payloads.getTotalBytes() - warmUpPayloadBytes)
            .array());
  }

  private void preloadTasks() {
    for (long ageMillis = 0; ageMillis < MAX_TASK_MILLIS; ageMillis += START_INTERVAL_MILLIS) {
      long startMillis = STEADY_STATE_MILLIS - ageMillis;
      long endMillis = startMillis + sampleTaskMillis();
      if (endMillis > STEADY_STATE_MILLIS) {
        loop.scheduleAction(
            random.nextInt(PRELOAD_MILLIS), () -> startTask(startMillis, endMillis));
      }
    }
  }

  private long sampleTaskMillis() {
    return Math.min(MAX_TASK_MILLIS, 120_000 + (long) (77_000 * random.nextExponential()));
  }

  private void startTask(long startMillis, long endMillis) {
    String taskId = new UUID(random.nextLong(), random.nextLong()).toString();
    worker.startTask(taskId, new TaskScript(random, startMillis, endMillis));
    loop.scheduleAction(1_000, () -> taskIdsByRank.add(taskId));
  }

  private void handleFinish(String taskId) {
    taskIdsByRank.set(taskIdsByRank.indexOf(taskId), taskIdsByRank.getLast());
    taskIdsByRank.removeLast();
    if (random.nextInt(REPLICA_COUNT) == 0) {
      loop.scheduleAction(1_000, () -> recordRead(taskId));
    }
  }

  /** Follows a Zipf distribution with exponent 1 over the live tasks of all shards. */
  private String sampleTaskId() {
    double rank = Math.pow(taskIdsByRank.size() * Shards.SHARD_COUNT, random.nextDouble());
    return taskIdsByRank.get((int) rank / Shards.SHARD_COUNT);
  }

  private void recordRead(String taskId) {
    recording.writeRecord(Recording.Kind.STATUS_READ, taskId.getBytes(UTF_8));
  }

  private void commitEntry(LogEntry entry) {
    recording.writeRecord(Recording.Kind.ENTRY, entry.toByteArray());
    shard.applyEntry(++lastIndex, TERM, entry);
  }
}
