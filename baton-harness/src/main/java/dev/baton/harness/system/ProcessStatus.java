package dev.baton.harness.system;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Reads the state and the counters of processes from /proc. */
public final class ProcessStatus {
  private ProcessStatus() {}

  /** Lists the cores on which this process may run; empty on a system without /proc. */
  public static List<Integer> listAllowedCores() {
    return listAllowedCores(ProcessHandle.current().pid());
  }

  /** Lists the cores on which a thread may run; empty if it has exited. */
  public static List<Integer> listAllowedCores(long threadId) {
    return readField(threadId, "status", "Cpus_allowed_list").stream()
        .flatMap(Splitter.on(',')::splitToStream)
        .map(range -> Splitter.on('-').splitToStream(range).map(Integer::valueOf).toList())
        .flatMap(bounds -> IntStream.rangeClosed(bounds.getFirst(), bounds.getLast()).boxed())
        .toList();
  }

  /** Returns 0 if the process has exited or the system has no /proc. */
  public static long readResidentBytes(long pid) {
    return readField(pid, "status", "VmRSS")
        .map(value -> 1024 * Long.parseLong(value.replace(" kB", "")))
        .orElse(0L);
  }

  /**
   * Returns the bytes of the file pages that the process has dirtied, less those that it deleted
   * before their writeback. Memory-backed files do not count. Returns 0 if the process has exited
   * or the system has no /proc.
   */
  public static long readWrittenBytes(long pid) {
    return readField(pid, "io", "write_bytes")
        .map(Long::valueOf)
        .flatMap(
            dirtiedBytes ->
                readField(pid, "io", "cancelled_write_bytes")
                    .map(cancelledBytes -> dirtiedBytes - Long.parseLong(cancelledBytes)))
        .orElse(0L);
  }

  static boolean isStopped(long pid) {
    return readField(pid, "status", "State").filter(state -> state.startsWith("T")).isPresent();
  }

  private static Optional<String> readField(long pid, String fileName, String name) {
    try {
      return Files.readAllLines(Path.of("/proc", Long.toString(pid), fileName)).stream()
          .filter(line -> line.startsWith(name + ":"))
          .map(line -> line.substring(name.length() + 1).strip())
          .findFirst();
    } catch (IOException processHasExited) {
      return Optional.empty();
    }
  }
}
