package dev.baton.harness.report;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.Range;
import dev.baton.harness.check.ResourceSample;
import dev.baton.harness.check.ResourceSample.Role;
import dev.baton.harness.report.Figures.ProcessUsage;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/** Computes CPU time and peak sizes from the samples of each process. */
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
        .mapToDouble(samples -> computeCpuNanos(samples, period))
        .reduce(Double::sum)
        .orElse(Double.NaN);
  }

  List<ProcessUsage> describeProcesses(Range<Long> period, Range<Long> growthPeriod) {
    return samplesByProcess.stream()
        .map(
            samples ->
                new ProcessUsage(
                    samples.getFirst().processName(),
                    samples.getFirst().role(),
                    computeCpuNanos(samples, period)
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

  /** Spreads the CPU time between two samples evenly over their interval. */
  private static double computeCpuNanos(List<ResourceSample> samples, Range<Long> period) {
    double totalNanos = 0;
    for (int index = 1; index < samples.size(); index++) {
      ResourceSample previous = samples.get(index - 1);
      ResourceSample current = samples.get(index);
      boolean restarted = current.processId() != previous.processId();
      double cpuNanos = (double) (current.cpuNanos() - (restarted ? 0 : previous.cpuNanos()));
      long overlapNanos =
          Math.min(current.timeNanos(), period.upperEndpoint())
              - Math.max(previous.timeNanos(), period.lowerEndpoint());
      if (overlapNanos > 0) {
        totalNanos += cpuNanos * overlapNanos / (current.timeNanos() - previous.timeNanos());
      }
    }
    return totalNanos;
  }
}
