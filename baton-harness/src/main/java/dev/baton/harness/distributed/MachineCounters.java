package dev.baton.harness.distributed;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The time of all cores of a Linux machine, and the traffic of its busiest network interface.
 *
 * @param stolenNanos the time that a hypervisor gave to other machines
 */
record MachineCounters(
    long busyNanos, long idleNanos, long diskWaitNanos, long stolenNanos, long sentBytes) {
  private static final long TICK_NANOS = 10_000_000;
  private static final Splitter FIELD_SPLITTER =
      Splitter.on(CharMatcher.anyOf(" :")).omitEmptyStrings();

  static MachineCounters readCounters() throws IOException {
    // The fields are user, nice, system, idle, iowait, irq, softirq and steal.
    long[] nanos =
        FIELD_SPLITTER
            .splitToStream(Files.readAllLines(Path.of("/proc/stat")).getFirst())
            .skip(1)
            .mapToLong(ticks -> Long.parseLong(ticks) * TICK_NANOS)
            .toArray();
    return new MachineCounters(
        nanos[0] + nanos[1] + nanos[2] + nanos[5] + nanos[6],
        nanos[3],
        nanos[4],
        nanos[7],
        readSentBytes());
  }

  MachineCounters subtract(MachineCounters earlier) {
    return new MachineCounters(
        busyNanos - earlier.busyNanos,
        idleNanos - earlier.idleNanos,
        diskWaitNanos - earlier.diskWaitNanos,
        stolenNanos - earlier.stolenNanos,
        sentBytes - earlier.sentBytes);
  }

  long computeTotalNanos() {
    return busyNanos + idleNanos + diskWaitNanos + stolenNanos;
  }

  /** A sum over the interfaces would count the packets of a tunnel or a bond twice. */
  private static long readSentBytes() throws IOException {
    long maxBytes = 0;
    for (String line : Files.readAllLines(Path.of("/proc/net/dev"))) {
      List<String> fields = FIELD_SPLITTER.splitToList(line);
      if (line.contains(":") && !fields.getFirst().equals("lo")) {
        maxBytes = Math.max(maxBytes, Long.parseLong(fields.get(9)));
      }
    }
    return maxBytes;
  }
}
