package dev.baton.benchmarks.datapath;

import dev.baton.storage.file.FileOperations;
import dev.baton.storage.store.RocksStateStore;
import dev.baton.storage.store.StoreResources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** The entry point. See docs/performance.md. */
public final class DataPathBenchmark {
  private DataPathBenchmark() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    if (arguments.length == 6 && arguments[0].equals("generate")) {
      AgedIndex.generateStores(
          Path.of(arguments[1]),
          Integer.parseInt(arguments[2]),
          Duration.ofMinutes(Long.parseLong(arguments[3])),
          Duration.ofMinutes(Long.parseLong(arguments[4])),
          Integer.parseInt(arguments[5]));
      return;
    }
    boolean hasShardCount = arguments.length == 3 && arguments[0].equals("replay");
    if ((arguments.length != 2 && !hasShardCount)
        || !List.of("record", "replay", "retain", "age", "sleep").contains(arguments[0])) {
      System.err.println(
          "Usage: benchmarks/datapath/run record|retain FILE, replay FILE [SHARD_COUNT], age ID_COUNT, sleep TASK_COUNT, or generate DIRECTORY SHARD_COUNT RETENTION_MINUTES ID_RETENTION_MINUTES SLEEPING_TASK_COUNT");
      System.exit(2);
    }
    // The directory is beside FILE, or in the working directory.
    Path file = Path.of(arguments[1]).toAbsolutePath();
    Path dataDirectory = Files.createTempDirectory(file.getParent(), "datapath");
    try (var resources = new StoreResources()) {
      switch (arguments[0]) {
        case "record" -> recordLog(file, dataDirectory, resources);
        case "replay" ->
            ReplayBenchmark.printReport(
                file, dataDirectory, resources, hasShardCount ? Integer.parseInt(arguments[2]) : 1);
        case "retain" -> RetainedData.printReport(file, dataDirectory, resources);
        case "sleep" ->
            SleepingTasks.printReport(dataDirectory, resources, Integer.parseInt(arguments[1]));
        default -> AgedIndex.printReport(dataDirectory, Long.parseLong(arguments[1]));
      }
    } finally {
      FileOperations.deleteDirectory(dataDirectory);
    }
  }

  private static void recordLog(Path file, Path dataDirectory, StoreResources resources)
      throws IOException {
    try (var store = new RocksStateStore(dataDirectory, resources, _ -> {});
        var recording = new Recording.Writer(file)) {
      new LogRecorder(store, recording).recordLog();
    }
  }
}
