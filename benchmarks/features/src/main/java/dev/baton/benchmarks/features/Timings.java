package dev.baton.benchmarks.features;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import com.google.common.math.Quantiles;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Duration;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Measures operations, and collects the results in a table with one column for each size. */
final class Timings {
  private static final Duration IDLE_SAMPLE_DURATION = Duration.ofSeconds(1);
  private static final MathContext PRECISION = new MathContext(2);

  private final Supplier<CpuTime> cpuTimeReader;
  private final Table<String, String, String> cells = HashBasedTable.create();
  private double idleCoreCount;

  /** An operation that is measured once. */
  interface Operation {
    void run() throws Exception;
  }

  Timings(Supplier<CpuTime> cpuTimeReader) {
    this.cpuTimeReader = cpuTimeReader;
  }

  /** Samples the CPU use of the cluster without requests, which later results exclude. */
  void measureIdleUse() throws InterruptedException {
    Thread.sleep(IDLE_SAMPLE_DURATION);
    CpuTime before = cpuTimeReader.get();
    Thread.sleep(IDLE_SAMPLE_DURATION);
    CpuTime after = cpuTimeReader.get();
    idleCoreCount =
        (double) after.computeCpuNanosSince(before) / after.computeWallNanosSince(before);
    System.err.printf("The idle cluster uses %.2f cores%n", idleCoreCount);
  }

  void measureOnce(String feature, String interfaceName, Object size, Operation operation)
      throws Exception {
    measureInSequence(feature, interfaceName, size, 1, _ -> operation.run());
  }

  void measureInSequence(
      String feature,
      String interfaceName,
      Object size,
      int count,
      Concurrency.IndexedOperation operation)
      throws Exception {
    recordCell(feature + " | " + interfaceName, size, measureOperations(count, 1, operation));
  }

  void measureConcurrentRequests(
      String feature, Object size, int count, Concurrency.IndexedOperation request)
      throws Exception {
    recordCell(
        feature + " | HTTP, concurrent",
        size,
        measureOperations(count, Concurrency.THREAD_COUNT, request));
  }

  void recordDuration(String feature, String interfaceName, Object size, long nanos) {
    recordCell(feature + " | " + interfaceName, size, formatMillis(nanos));
  }

  /** Prints and clears the results. A cell has the median duration and mean CPU time, in ms. */
  void flushTable() {
    Set<String> sizes = cells.columnKeySet();
    var table = new StringBuilder("| Feature | Interface | " + String.join(" | ", sizes) + " |\n");
    table.append("|---".repeat(2 + sizes.size())).append("|\n");
    new TreeMap<>(cells.rowMap())
        .forEach(
            (heading, row) -> {
              table.append("| ").append(heading);
              sizes.forEach(size -> table.append(" | ").append(row.getOrDefault(size, "")));
              table.append(" |\n");
            });
    System.out.println(table);
    cells.clear();
  }

  private String measureOperations(
      int count, int threadCount, Concurrency.IndexedOperation operation) throws Exception {
    long[] durationsNanos = new long[count];
    CpuTime before = cpuTimeReader.get();
    Concurrency.runAll(
        count,
        threadCount,
        index -> {
          long startNanos = System.nanoTime();
          operation.run(index);
          durationsNanos[index] = System.nanoTime() - startNanos;
        });
    CpuTime after = cpuTimeReader.get();
    double cpuNanos =
        after.computeCpuNanosSince(before) - idleCoreCount * after.computeWallNanosSince(before);
    return formatMillis(Quantiles.median().compute(durationsNanos))
        + " / "
        + formatMillis(Math.max(0, cpuNanos) / count);
  }

  private void recordCell(String heading, Object size, String cell) {
    System.err.println(heading + " | " + size + " | " + cell);
    cells.put(heading, size.toString(), cell);
  }

  private static String formatMillis(double nanos) {
    return new BigDecimal(nanos / 1e6, PRECISION).toPlainString();
  }
}
