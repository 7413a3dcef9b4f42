package dev.baton.harness.distributed;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import dev.baton.harness.check.ResourceSample.Role;
import dev.baton.harness.system.ManagedProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the counters of a machine, of its processes' threads and of its server. */
final class HostSampler {
  private static final Pattern SERIES_PATTERN = Pattern.compile("(baton_\\w+)(\\{.*})? (\\S+)");
  private static final Pattern COUNTER_NAME_PATTERN = Pattern.compile(".*_(total|sum|count)");
  private static final Pattern SUMMED_LABEL_PATTERN = Pattern.compile("(provider|peer|type)=");

  private record ThreadTimes(long runningNanos, long queuedNanos) {}

  private final String hostName;
  private final ManagedProcess server;
  private final List<ManagedProcess> processes;
  private final Map<String, Double> counterValues = new HashMap<>();
  private Map<Path, ThreadTimes> timesByThread = Map.of();
  private MachineCounters machine = MachineCounters.readCounters();
  private long sampleNanos = System.nanoTime();

  /** {@code processes} are the server and its workers. */
  HostSampler(String hostName, ManagedProcess server, List<ManagedProcess> processes)
      throws IOException {
    this.hostName = hostName;
    this.server = server;
    this.processes = processes;
  }

  /** Returns the changes since the previous call. */
  HostSample takeSample(String metricsPage) throws IOException {
    long previousNanos = sampleNanos;
    MachineCounters previousMachine = machine;
    Map<Path, ThreadTimes> previousTimes = timesByThread;
    sampleNanos = System.nanoTime();
    machine = MachineCounters.readCounters();
    timesByThread = new HashMap<>();
    var runningNanos = new EnumMap<ThreadKind, Long>(ThreadKind.class);
    long queuedNanos = 0;
    for (ManagedProcess process : processes) {
      Role role = process.equals(server) ? Role.SERVER : Role.WORKER;
      long pid = process.getHandle().orElseThrow().pid();
      for (Path thread : MoreFiles.listFiles(Path.of("/proc", Long.toString(pid), "task"))) {
        try {
          ThreadTimes times = readThreadTimes(thread);
          ThreadTimes previous = previousTimes.getOrDefault(thread, new ThreadTimes(0, 0));
          timesByThread.put(thread, times);
          if (times.runningNanos() > previous.runningNanos()) {
            runningNanos.merge(
                ThreadKind.findKind(role, Files.readString(thread.resolve("comm"))),
                times.runningNanos() - previous.runningNanos(),
                Long::sum);
            queuedNanos += times.queuedNanos() - previous.queuedNanos();
          }
        } catch (IOException threadHasExited) {
          timesByThread.remove(thread);
        }
      }
    }
    return new HostSample(
        sampleNanos,
        sampleNanos - previousNanos,
        hostName,
        machine.subtract(previousMachine),
        runningNanos,
        queuedNanos,
        parseMetrics(metricsPage));
  }

  private static ThreadTimes readThreadTimes(Path thread) throws IOException {
    List<String> fields =
        Splitter.on(' ').splitToList(Files.readString(thread.resolve("schedstat")));
    return new ThreadTimes(Long.parseLong(fields.get(0)), Long.parseLong(fields.get(1)));
  }

  /** Sums the series of all providers, peers and task types, and omits histogram buckets. */
  private Map<String, Double> parseMetrics(String page) {
    Map<String, Double> values = new TreeMap<>();
    for (String line : page.lines().toList()) {
      Matcher series = SERIES_PATTERN.matcher(line);
      if (series.matches() && !series.group(1).endsWith("_bucket")) {
        String name = series.group(1);
        String labels = series.group(2) == null ? "" : series.group(2);
        double value = Double.parseDouble(series.group(3));
        if (COUNTER_NAME_PATTERN.matcher(name).matches()) {
          Double previous = counterValues.put(name + labels, value);
          value -= previous == null ? 0 : previous;
        }
        values.merge(
            SUMMED_LABEL_PATTERN.matcher(labels).find() ? name : name + labels, value, Double::sum);
      }
    }
    return values;
  }
}
