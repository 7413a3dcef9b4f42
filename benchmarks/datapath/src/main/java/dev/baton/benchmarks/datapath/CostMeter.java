package dev.baton.benchmarks.datapath;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Attributes the process's CPU time and allocation to the parts of the data path. */
final class CostMeter {
  enum Part {
    LEADER_ENCODING,
    LOG,
    PARSE,
    APPLY,
    APPLY_STORE_READS,
    STORE_WRITES,
    FLUSH,
    COMPACTION,
    STATUS_ON_SHARD_THREAD,
    STATUS_EVENTS,
    STATUS_RENDERING,
    GARBAGE_COLLECTION
  }

  private static final com.sun.management.ThreadMXBean THREADS =
      (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final Map<String, Part> PARTS_BY_THREAD_PREFIX =
      Map.of(
          "log-writer",
          Part.LOG,
          "rocksdb:high",
          Part.FLUSH,
          "rocksdb:low",
          Part.COMPACTION,
          "GC Thread",
          Part.GARBAGE_COLLECTION,
          "G1 ",
          Part.GARBAGE_COLLECTION);

  private final Map<Part, Long> cpuNanos = new EnumMap<>(Part.class);
  private final Map<Part, Long> allocatedBytes = new EnumMap<>(Part.class);
  private final Map<Part, Long> writtenBytesByPart = new EnumMap<>(Part.class);
  private @Nullable Part currentPart;
  private long lastCpuNanos;
  private long lastAllocatedBytes;
  private long writtenBytes;

  @Nullable Part getCurrentPart() {
    return currentPart;
  }

  /** Charges {@code action} to {@code part}, except for the nested calls of this method. */
  void runAction(Part part, Runnable action) {
    Part outerPart = currentPart;
    switchPart(part);
    action.run();
    switchPart(outerPart);
  }

  <T> T computeValue(Part part, Supplier<T> supplier) {
    Part outerPart = currentPart;
    switchPart(part);
    T value = supplier.get();
    switchPart(outerPart);
    return value;
  }

  void startMeasurement() throws IOException {
    cpuNanos.clear();
    allocatedBytes.clear();
    addProcessCounters(-1);
  }

  void finishMeasurement() throws IOException {
    addProcessCounters(1);
  }

  long getWrittenBytes() {
    return writtenBytes;
  }

  void printCosts(long callCount) {
    System.out.printf("%-24s %12s %15s%n", "part", "cpu_us/call", "allocated/call");
    for (Part part : Part.values()) {
      printRow(
          part.name().toLowerCase(Locale.ROOT),
          cpuNanos.getOrDefault(part, 0L),
          allocatedBytes.getOrDefault(part, 0L),
          callCount);
    }
    printRow("total", sumValues(cpuNanos), sumValues(allocatedBytes), callCount);
    System.out.printf(
        "written bytes/call: log=%d history_files=%d flush=%d compaction=%d%n",
        writtenBytesByPart.getOrDefault(Part.LOG, 0L) / callCount,
        (writtenBytes - sumValues(writtenBytesByPart)) / callCount,
        writtenBytesByPart.getOrDefault(Part.FLUSH, 0L) / callCount,
        writtenBytesByPart.getOrDefault(Part.COMPACTION, 0L) / callCount);
  }

  private static long sumValues(Map<Part, Long> values) {
    return values.values().stream().mapToLong(Long::longValue).sum();
  }

  private static void printRow(String name, long nanos, long bytes, long callCount) {
    System.out.printf(
        Locale.ROOT, "%-24s %12.2f %15d%n", name, nanos / 1e3 / callCount, bytes / callCount);
  }

  private void switchPart(@Nullable Part nextPart) {
    long threadNanos = THREADS.getCurrentThreadCpuTime();
    long threadBytes = THREADS.getCurrentThreadAllocatedBytes();
    if (currentPart != null) {
      cpuNanos.merge(currentPart, threadNanos - lastCpuNanos, Long::sum);
      allocatedBytes.merge(currentPart, threadBytes - lastAllocatedBytes, Long::sum);
    }
    currentPart = nextPart;
    lastCpuNanos = threadNanos;
    lastAllocatedBytes = threadBytes;
  }

  private void addProcessCounters(int sign) throws IOException {
    for (Path thread : MoreFiles.listFiles(Path.of("/proc/self/task"))) {
      try {
        String name = Files.readString(thread.resolve("comm"));
        long nanos = readNumber(thread.resolve("schedstat"), "");
        long threadBytes = readNumber(thread.resolve("io"), "wchar: ");
        PARTS_BY_THREAD_PREFIX.forEach(
            (prefix, part) -> {
              if (name.startsWith(prefix)) {
                cpuNanos.merge(part, sign * nanos, Long::sum);
                writtenBytesByPart.merge(part, sign * threadBytes, Long::sum);
              }
            });
      } catch (NoSuchFileException _) {
        // A compiler thread has ended since the listing.
      }
    }
    writtenBytes += sign * readNumber(Path.of("/proc/self/io"), "wchar: ");
  }

  static long readNumber(Path file, String prefix) throws IOException {
    Matcher matcher = Pattern.compile(prefix + "(\\d+)").matcher(Files.readString(file));
    checkState(matcher.find(), "%s has no number after prefix=%s", file, prefix);
    return Long.parseLong(matcher.group(1));
  }
}
