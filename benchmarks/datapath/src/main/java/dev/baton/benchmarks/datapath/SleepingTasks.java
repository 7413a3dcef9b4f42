package dev.baton.benchmarks.datapath;

import static com.google.common.base.Preconditions.checkState;
import static dev.baton.protocol.StepKind.STEP_KIND_SLEEP;

import com.google.protobuf.ByteString;
import dev.baton.core.apply.ApplyObserver;
import dev.baton.core.apply.StateMachine;
import dev.baton.core.state.ShardState;
import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.FormatVersions;
import dev.baton.protocol.LogEntry;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.TaskSpecification;
import dev.baton.storage.store.RocksStateStore;
import dev.baton.storage.store.StoreResources;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Random;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * Measures what a task that sleeps costs one replica: memory, the collector's work and a restart.
 */
final class SleepingTasks {
  private static final int ENTRY_TASK_COUNT = 100;
  private static final long MIN_SLEEP_MILLIS = Duration.ofDays(1).toMillis();
  private static final long MAX_SLEEP_MILLIS = Duration.ofDays(30).toMillis();

  private SleepingTasks() {}

  static void printReport(Path directory, StoreResources resources, int taskCount) {
    long emptyBytes = ReplayBenchmark.measureHeapBytes();
    try (var store = new RocksStateStore(directory, resources, _ -> {})) {
      var state = new ShardState(store);
      startTasks(state, taskCount);
      state.saveChanges();
      store.flush();
      printMemory("started", state, emptyBytes);
    }
    try (var store = new RocksStateStore(directory, resources, _ -> {})) {
      long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      var state = new ShardState(store);
      long loadNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
      System.out.printf(Locale.ROOT, "load_cpu_us_per_task=%.2f%n", loadNanos / 1e3 / taskCount);
      printMemory("loaded", state, emptyBytes);
    }
  }

  private static void startTasks(ShardState state, int taskCount) {
    var stateMachine = new StateMachine("benchmark", state, ApplyObserver.NONE);
    var random = new Random(1);
    for (int index = 1; index <= taskCount / ENTRY_TASK_COUNT; index++) {
      LogEntry.Builder entry =
          LogEntry.newBuilder()
              .setFormatVersion(FormatVersions.LOG_ENTRY)
              .setSequence(index)
              .setTimeMillis(1_800_000_000_000L + index);
      for (int count = 1; count <= ENTRY_TASK_COUNT; count++) {
        String taskId = new UUID(random.nextLong(), random.nextLong()).toString();
        addTask(entry, taskId, state.getRecord().getLastInstance() + count, random);
      }
      stateMachine.applyEntry(index, /* term= */ 1, entry.build());
    }
    checkState(
        state.getOwnership().getGroups().stream()
            .allMatch(group -> group.getRunnableTasks().isEmpty()),
        "A task does not sleep");
  }

  static void addTask(
      LogEntry.Builder entry, String taskId, long instance, RandomGenerator random) {
    entry
        .addCommandsBuilder()
        .setRequestId(random.nextLong())
        .getStartTaskBuilder()
        .setTaskId(taskId)
        .setDigest(ByteString.copyFrom(new byte[16]))
        .setSpecification(TaskSpecification.newBuilder().setType("reminder").setTypeVersion(1));
    entry
        .addCommandsBuilder()
        .getUpdateTaskBuilder()
        .getUpdateBuilder()
        .setExecution(ExecutionId.newBuilder().setTaskId(taskId).setInstance(instance))
        .addSteps(
            StepDefinition.newBuilder()
                .setName("wait")
                .setKind(STEP_KIND_SLEEP)
                .setDurationMillis(random.nextLong(MIN_SLEEP_MILLIS, MAX_SLEEP_MILLIS)))
        .setBlockedAtCompletedCount(0);
  }

  private static void printMemory(String phase, ShardState state, long emptyBytes) {
    long startNanos = System.nanoTime();
    long usedBytes = ReplayBenchmark.measureHeapBytes() - emptyBytes;
    System.out.printf(
        Locale.ROOT,
        "%s: heap_bytes_per_task=%d full_collection_ms=%d%n",
        phase,
        usedBytes / state.getTasks().getLiveTaskCount(),
        (System.nanoTime() - startNanos) / 1_000_000);
  }
}
