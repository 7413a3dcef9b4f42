package dev.baton.benchmarks.datapath;

import com.google.common.io.Closer;
import dev.baton.storage.store.StoreResources;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * Replays a {@link Recording} into several shards on one thread, so that their tasks compete for
 * the processor's caches as on a server.
 */
final class ReplayBenchmark {
  /** The shards take turns, each with the records of this many entries and reads. */
  private static final int BATCH_SIZE = 64;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Item(Recording.Kind kind, byte[] value) {}

  private final CostMeter meter = new CostMeter();
  private final List<LogReplayer> replayers = new ArrayList<>();
  private final List<Item> batch = new ArrayList<>();
  private long callCount;
  private long payloadBytes;

  static void printReport(Path file, Path directory, StoreResources resources, int shardCount)
      throws IOException {
    var benchmark = new ReplayBenchmark();
    try (Closer closer = Closer.create()) {
      for (int shard = 0; shard < shardCount; shard++) {
        Path shardDirectory = directory.resolve(Integer.toString(shard));
        benchmark.replayers.add(
            closer.register(new LogReplayer(shardDirectory, resources, benchmark.meter)));
      }
      Recording.readRecords(file, benchmark::addRecord);
      benchmark.printResults(directory);
    }
  }

  private void addRecord(Recording.Kind kind, byte[] value) throws IOException {
    batch.add(new Item(kind, value));
    boolean isBoundary = kind == Recording.Kind.MEASUREMENT_START || kind == Recording.Kind.TOTALS;
    if (batch.size() == BATCH_SIZE || isBoundary) {
      replayBatch();
    }
    if (kind == Recording.Kind.MEASUREMENT_START) {
      meter.startMeasurement();
    } else if (kind == Recording.Kind.TOTALS) {
      meter.finishMeasurement();
      callCount = replayers.size() * ByteBuffer.wrap(value).getLong();
      payloadBytes = replayers.size() * ByteBuffer.wrap(value).getLong(Long.BYTES);
    }
  }

  /** Consecutive entries of the same contents would train the branch predictor. */
  private void replayBatch() throws IOException {
    for (LogReplayer replayer : replayers) {
      for (Item record : batch) {
        replayer.replayRecord(record.kind(), record.value());
      }
    }
    batch.clear();
  }

  private void printResults(Path directory) throws IOException {
    meter.printCosts(callCount);
    replayers.getFirst().printCheckpointCost();
    long usedBytes = measureHeapBytes();
    long liveTaskCount = replayers.stream().mapToLong(LogReplayer::releaseShard).sum();
    System.out.printf(
        Locale.ROOT,
        "calls=%d live_tasks=%d heap_bytes_per_live_task=%d written_bytes_per_payload_byte=%.2f directory_mib=%d status_checksum=%08x%n",
        callCount,
        liveTaskCount,
        (usedBytes - measureHeapBytes()) / liveTaskCount,
        (double) meter.getWrittenBytes() / payloadBytes,
        measureDirectoryBytes(directory) >> 20,
        replayers.getLast().getStatusChecksum());
  }

  private static long measureDirectoryBytes(Path directory) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }

  static long measureHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
