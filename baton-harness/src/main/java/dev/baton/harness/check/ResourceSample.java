package dev.baton.harness.check;

/**
 * The operating system's accounting of one process at {@code timeNanos}.
 *
 * @param processName stays the same across restarts, unlike {@code processId}
 * @param cpuNanos the user and system time since the process started
 * @param diskBytes the size of a server's data directory; otherwise 0
 * @param writtenBytes the bytes that the process has caused to be written to storage since it
 *     started
 */
public record ResourceSample(
    long timeNanos,
    Role role,
    String processName,
    long processId,
    long cpuNanos,
    long residentBytes,
    long diskBytes,
    long writtenBytes) {

  /** Servers and workers count toward the CPU per call. */
  public enum Role {
    SERVER,
    WORKER,
    HARNESS
  }
}
