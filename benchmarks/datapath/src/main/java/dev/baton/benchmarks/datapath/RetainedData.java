package dev.baton.benchmarks.datapath;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.baton.core.apply.ApplyObserver;
import dev.baton.core.apply.StateMachine;
import dev.baton.core.state.ShardState;
import dev.baton.protocol.Command;
import dev.baton.protocol.LogEntry;
import dev.baton.storage.store.RocksStateStore;
import dev.baton.storage.store.StoreResources;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Locale;

/** Applies a {@link Recording} without its expiries, and measures what retention costs. */
final class RetainedData {
  private final ShardState state;
  private final StateMachine stateMachine;
  private long lastIndex;

  private RetainedData(RocksStateStore store) {
    state = new ShardState(store);
    stateMachine = new StateMachine("benchmark", state, ApplyObserver.NONE);
  }

  static void printReport(Path recordingFile, Path directory, StoreResources resources)
      throws IOException {
    try (var store = new RocksStateStore(directory, resources, _ -> {})) {
      var data = new RetainedData(store);
      Recording.readRecords(recordingFile, data::applyRecord);
      data.state.saveChanges();
      store.flush();
      System.out.printf(
          Locale.ROOT,
          "started_tasks=%d live_tasks=%d%n",
          data.state.getRecord().getLastInstance(),
          data.state.getTasks().getLiveTaskCount());
    }
    System.out.println("original_bytes=" + StoreSizes.measureSizes(directory));
    try (var store = new RocksStateStore(directory, resources, _ -> {})) {
      store.flush();
      printCpuTime("scrub", () -> store.scrubBatch(Long.MAX_VALUE));
      printCpuTime("compression", () -> compressFiles(store));
      printCpuTime("compressed_scrub", () -> store.scrubBatch(Long.MAX_VALUE));
    }
    System.out.println("compressed_bytes=" + StoreSizes.measureSizes(directory));
  }

  private void applyRecord(Recording.Kind kind, byte[] value)
      throws InvalidProtocolBufferException {
    if (kind == Recording.Kind.ENTRY) {
      LogEntry.Builder entry = LogEntry.parseFrom(value).toBuilder();
      for (Command.Builder command : entry.getCommandsBuilderList()) {
        if (command.hasExpireTasks()) {
          command.getExpireTasksBuilder().setHistoryRetentionMillis(Long.MAX_VALUE);
        }
      }
      stateMachine.applyEntry(++lastIndex, /* term= */ 1, entry.build());
    }
  }

  private static void compressFiles(RocksStateStore store) {
    boolean hasCompressed = true;
    while (hasCompressed) {
      hasCompressed = store.compressNextFile(/* uncompressedBytes= */ 0);
    }
  }

  private static void printCpuTime(String name, Runnable action) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    action.run();
    long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    System.out.printf(Locale.ROOT, "%s_cpu_ms=%d%n", name, cpuNanos / 1_000_000);
  }
}
