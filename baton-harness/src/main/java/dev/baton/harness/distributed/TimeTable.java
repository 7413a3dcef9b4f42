package dev.baton.harness.distributed;

import static dev.baton.harness.report.TextTable.formatNumber;
import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Range;
import dev.baton.harness.check.FaultEvent;
import dev.baton.harness.check.Times;
import dev.baton.harness.distributed.ThreadKind.Activity;
import dev.baton.harness.report.TextTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/** Shows where the time goes, with a column for each phase between a run's faults and heals. */
final class TimeTable {
  /** {@code hosts} excludes the regions that have failed. */
  private record Phase(String name, List<HostPhase> hosts, List<HostPhase> returnedHosts) {
    double sumValues(ToDoubleFunction<HostSample> value) {
      return hosts.stream().mapToDouble(host -> host.sumValues(value)).sum();
    }
  }

  private record Transition(String name, Set<String> returnedRegions) {}

  private final List<Phase> phases = new ArrayList<>();
  private final TextTable table;

  private TimeTable(List<HostSample> samples, Range<Long> period, List<FaultEvent> faults) {
    var transitions = new TreeMap<Long, Transition>();
    transitions.put(period.lowerEndpoint(), new Transition("Steady", Set.of()));
    for (FaultEvent fault : faults) {
      transitions.put(fault.startNanos(), new Transition(fault.description(), Set.of()));
      transitions.put(fault.healNanos(), new Transition("return", fault.regions()));
    }
    long endNanos = period.upperEndpoint();
    for (Map.Entry<Long, Transition> entry : transitions.headMap(endNanos).entrySet()) {
      long startNanos = entry.getKey();
      Long nextNanos = transitions.higherKey(startNanos);
      List<HostPhase> hosts =
          groupSamples(
              samples, startNanos, nextNanos == null ? endNanos : Math.min(nextNanos, endNanos));
      faults.stream()
          .filter(fault -> fault.startNanos() <= startNanos && startNanos < fault.healNanos())
          .forEach(fault -> hosts.removeIf(host -> isInRegions(host, fault.regions())));
      Transition transition = entry.getValue();
      phases.add(
          new Phase(
              transition.name(),
              hosts,
              hosts.stream()
                  .filter(host -> isInRegions(host, transition.returnedRegions()))
                  .toList()));
    }
    table = new TextTable(formatCells("Half / 90% / last server", Phase::name));
  }

  static String formatTable(List<HostSample> samples, Range<Long> period, List<FaultEvent> faults) {
    var timeTable = new TimeTable(samples, period, faults);
    timeTable.addServerRows();
    timeTable.addShareRows();
    timeTable.addCostRows();
    var text = new StringBuilder();
    timeTable.table.appendTo(text);
    return text.toString();
  }

  private void addServerRows() {
    addDistributionRow("Calls on time after, s", Phase::hosts, HostPhase::computeNormalSeconds);
    addDistributionRow("Ready after, s", Phase::returnedHosts, HostPhase::computeReadySeconds);
    addDistributionRow(
        "Leads its shards after, s", Phase::returnedHosts, HostPhase::computeLeadingSeconds);
    addDistributionRow("Shards led at the end", Phase::hosts, HostPhase::getFinalLeaderCount);
    addDistributionRow(
        "Mean commit latency, ms",
        Phase::hosts,
        host -> host.computeMeanMillis("baton_commit_latency_seconds"));
    addDistributionRow(
        "Cores not idle, %",
        Phase::hosts,
        host -> 100 - host.computeCorePercent(sample -> sample.machine().idleNanos()));
    addDistributionRow(
        "Cores stolen, %",
        Phase::hosts, host -> host.computeCorePercent(sample -> sample.machine().stolenNanos()));
    addDistributionRow(
        "Threads waiting for a core",
        Phase::hosts,
        host -> host.computeRate(HostSample::queuedNanos) / Times.SECOND);
    addDistributionRow(
        "Sent, Mbit/s",
        Phase::hosts,
        host -> host.computeRate(sample -> sample.machine().sentBytes()) * 8 / 1e6);
  }

  private void addShareRows() {
    for (Activity activity : Activity.values()) {
      addShareRow(
          formatName(activity),
          sample ->
              sample.runningNanos().entrySet().stream()
                  .filter(entry -> entry.getKey().getActivity() == activity)
                  .mapToLong(Map.Entry::getValue)
                  .sum());
    }
    addShareRow(
        "other processes", sample -> sample.machine().busyNanos() - sumRunningNanos(sample));
    addShareRow("waiting, idle", sample -> sample.machine().idleNanos());
    addShareRow("waiting for the disk", sample -> sample.machine().diskWaitNanos());
    addShareRow("waiting for the hypervisor", sample -> sample.machine().stolenNanos());
  }

  private void addCostRows() {
    for (ThreadKind kind : ThreadKind.values()) {
      addCostRow(formatName(kind), sample -> sample.runningNanos().getOrDefault(kind, 0L));
    }
    addCostRow("all", TimeTable::sumRunningNanos);
  }

  private void addDistributionRow(
      String name, Function<Phase, List<HostPhase>> hosts, ToDoubleFunction<HostPhase> figure) {
    table.addRow(formatCells(name, phase -> formatDistribution(hosts.apply(phase), figure)));
  }

  private void addShareRow(String name, ToDoubleFunction<HostSample> nanos) {
    addRatioRow(
        "% of cores: " + name, nanos, sample -> sample.machine().computeTotalNanos() / 100.0);
  }

  private void addCostRow(String name, ToDoubleFunction<HostSample> nanos) {
    addRatioRow(
        "CPU µs a call: " + name, nanos, sample -> 1000 * sample.getMetric("baton_calls_total"));
  }

  private void addRatioRow(
      String name, ToDoubleFunction<HostSample> dividend, ToDoubleFunction<HostSample> divisor) {
    table.addRow(
        formatCells(
            name, phase -> formatNumber(phase.sumValues(dividend) / phase.sumValues(divisor), 0)));
  }

  private String[] formatCells(String heading, Function<Phase, String> formatter) {
    return Stream.concat(Stream.of(heading), phases.stream().map(formatter)).toArray(String[]::new);
  }

  /** Formats the median, the 90th percentile and the maximum, with the name of its host. */
  private static String formatDistribution(
      List<HostPhase> hosts, ToDoubleFunction<HostPhase> figure) {
    List<HostPhase> sorted =
        hosts.stream()
            .filter(host -> !Double.isNaN(figure.applyAsDouble(host)))
            .sorted(comparingDouble(figure))
            .toList();
    if (sorted.isEmpty()) {
      return "";
    }
    return DoubleStream.of(0.5, 0.9, 1)
        .mapToObj(fraction -> sorted.get((int) Math.ceil(fraction * sorted.size()) - 1))
        .map(host -> formatNumber(figure.applyAsDouble(host), 0))
        .collect(joining("/", "", " " + sorted.getLast().hostName()));
  }

  private static List<HostPhase> groupSamples(
      List<HostSample> samples, long startNanos, long endNanos) {
    Map<String, List<HostSample>> samplesByHost =
        samples.stream()
            .filter(sample -> startNanos < sample.timeNanos() && sample.timeNanos() <= endNanos)
            .sorted(comparingLong(HostSample::timeNanos))
            .collect(groupingBy(HostSample::hostName));
    List<HostPhase> hosts = new ArrayList<>();
    new TreeMap<>(samplesByHost)
        .forEach((name, hostSamples) -> hosts.add(new HostPhase(name, startNanos, hostSamples)));
    return hosts;
  }

  private static boolean isInRegions(HostPhase host, Set<String> regions) {
    return regions.stream().anyMatch(host.hostName()::startsWith);
  }

  private static long sumRunningNanos(HostSample sample) {
    return sample.runningNanos().values().stream().mapToLong(Long::longValue).sum();
  }

  private static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }
}
