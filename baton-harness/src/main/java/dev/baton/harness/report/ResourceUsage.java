package dev.baton.harness.report;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.Range;
import dev.baton.harness.check.ResourceSample;
import dev.baton.harness.check.ResourceSample.Role;
import dev.baton.harness.network.HostId;
import dev.baton.harness.network.Topology;
import dev.baton.harness.report.Figures.ProcessUsage;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/** Computes CPU time, disk writes and peak sizes from the samples of each process. */
final class ResourceUsage {
  private final Collection<List<ResourceSample>> samplesByProcess;

  ResourceUsage(List<ResourceSample> samples) {
    samplesByProcess =
        samples.stream()
            .sorted(comparingLong(ResourceSample::timeNanos))
            .collect(groupingBy(ResourceSample::processName, TreeMap::new, toList()))
            .values();
  }

  /** Returns the CPU time of all servers and workers. */
  double computeClusterCpuNanos(Range<Long> period) {
    return samplesByProcess.stream()
        .filter(samples -> samples.getFirst().role() != Role.HARNESS)
        .mapToDouble(samples -> computeIncrease(samples, period, ResourceSample::cpuNanos))
        .reduce(Double::sum)
        .orElse(Double.NaN);
  }

  /** Every region stores every payload, so one that was down would lower a mean. */
  double computeMaxRegionWrittenBytes(Range<Long> period) {
    Map<String, Double> bytesByRegion = new TreeMap<>();
    for (HostId host : Topology.listHosts(Topology.MAX_HOSTS_PER_REGION)) {
      for (List<ResourceSample> samples : samplesByProcess) {
        if (samples.getFirst().processName().equals(host.getServerName())) {
          bytesByRegion.merge(
              host.region(),
              computeIncrease(samples, period, ResourceSample::writtenBytes),
              Double::sum);
        }
      }
    }
    return bytesByRegion.values().stream().max(Double::compare).orElse(Double.NaN);
  }

  List<ProcessUsage> describeProcesses(Range<Long> period, Range<Long> growthPeriod) {
    return samplesByProcess.stream()
        .map(
            samples ->
                new ProcessUsage(
                    samples.getFirst().processName(),
                    samples.getFirst().role(),
                    computeIncrease(samples, period, ResourceSample::cpuNanos)
                        / (period.upperEndpoint() - period.lowerEndpoint()),
                    samples.stream().mapToLong(ResourceSample::residentBytes).reduce(0, Math::max),
                    samples.stream().mapToLong(ResourceSample::diskBytes).reduce(0, Math::max),
                    computeGrowthPercent(samples, growthPeriod, ResourceSample::residentBytes),
                    computeGrowthPercent(samples, growthPeriod, ResourceSample::diskBytes)))
        .toList();
  }

  private static double computeGrowthPercent(
      List<ResourceSample> samples, Range<Long> period, ToDoubleFunction<ResourceSample> size) {
    long endNanos = period.upperEndpoint();
    long thirdNanos = (endNanos - period.lowerEndpoint()) / 3;
    double middlePeak =
        findPeak(samples, Range.closedOpen(endNanos - 2 * thirdNanos, endNanos - thirdNanos), size);
    double lastPeak = findPeak(samples, Range.closedOpen(endNanos - thirdNanos, endNanos), size);
    return 100 * (lastPeak - middlePeak) / middlePeak;
  }

  private static double findPeak(
      List<ResourceSample> samples, Range<Long> period, ToDoubleFunction<ResourceSample> size) {
    return samples.stream()
        .filter(sample -> period.contains(sample.timeNanos()))
        .mapToDouble(size)
        .max()
        .orElse(Double.NaN);
  }

  /** Spreads the increase of a counter between two samples evenly over their interval. */
  private static double computeIncrease(
      List<ResourceSample> samples, Range<Long> period, ToDoubleFunction<ResourceSample> counter) {
    double total = 0;
    for (int index = 1; index < samples.size(); index++) {
      ResourceSample previous = samples.get(index - 1);
      ResourceSample current = samples.get(index);
      boolean restarted = current.processId() != previous.processId();
      double increase =
          counter.applyAsDouble(current) - (restarted ? 0 : counter.applyAsDouble(previous));
      long overlapNanos =
          Math.min(current.timeNanos(), period.upperEndpoint())
              - Math.max(previous.timeNanos(), period.lowerEndpoint());
      if (overlapNanos > 0) {
        total += increase * overlapNanos / (current.timeNanos() - previous.timeNanos());
      }
    }
    return total;
  }
}
