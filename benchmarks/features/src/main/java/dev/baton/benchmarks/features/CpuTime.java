package dev.baton.benchmarks.features;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The CPU time of each thread of some processes, except those of the JIT compiler. */
record CpuTime(Map<Path, Long> nanosByThread, long sampledAtNanos) {
  static CpuTime readProcesses(List<ProcessHandle> processes) {
    var time = new CpuTime(new HashMap<>(), System.nanoTime());
    for (ProcessHandle process : processes) {
      try (Stream<Path> threads = Files.list(Path.of("/proc/" + process.pid() + "/task"))) {
        threads.forEach(time::addThread);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return time;
  }

  /** Omits the threads that have ended since {@code earlier}. */
  long computeCpuNanosSince(CpuTime earlier) {
    return nanosByThread.entrySet().stream()
        .mapToLong(
            entry -> entry.getValue() - earlier.nanosByThread.getOrDefault(entry.getKey(), 0L))
        .sum();
  }

  long computeWallNanosSince(CpuTime earlier) {
    return sampledAtNanos - earlier.sampledAtNanos;
  }

  private void addThread(Path thread) {
    try {
      if (!Files.readString(thread.resolve("comm")).contains("Compiler")) {
        String statistics = Files.readString(thread.resolve("schedstat"));
        nanosByThread.put(thread, Long.valueOf(statistics.substring(0, statistics.indexOf(' '))));
      }
    } catch (IOException threadHasEnded) {
      // Its time can no longer be read.
    }
  }
}
