package dev.baton.harness.distributed;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Range;
import dev.baton.harness.check.FaultEvent;
import dev.baton.harness.check.ResourceSample;
import dev.baton.harness.check.RunDescription;
import dev.baton.harness.cluster.RunDirectory;
import dev.baton.harness.network.HostId;
import dev.baton.harness.network.Topology;
import dev.baton.harness.record.Recording;
import dev.baton.harness.report.Report;
import dev.baton.harness.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Combines the output directories of all hosts and load generators for the checker. */
public final class RecordMerger {
  private final Scenario scenario;
  private final List<ResourceSample> samples = new ArrayList<>();
  private final List<HostSample> hostSamples = new ArrayList<>();
  private final List<LoadSummary> summaries = new ArrayList<>();
  private final List<Recording> recordings = new ArrayList<>();

  /** Throws unless {@code directories} are those of one complete run. */
  public RecordMerger(Deployment deployment, List<Path> directories) throws IOException {
    scenario = deployment.scenario();
    for (Path directory : directories) {
      readDirectory(directory);
    }
    List<Integer> loadNumbers = summaries.stream().map(LoadSummary::loadNumber).sorted().toList();
    List<Integer> expectedNumbers =
        IntStream.rangeClosed(1, deployment.loadAddresses().size()).boxed().toList();
    checkArgument(
        loadNumbers.equals(expectedNumbers),
        "The directories have complete records of the load generators %s, expected %s",
        loadNumbers,
        expectedNumbers);
    checkArgument(
        summaries.stream().map(LoadSummary::measurementStartNanos).distinct().count() == 1,
        "The load generators had different start times or scenarios");
    for (HostId host : deployment.listInitialHosts()) {
      checkArgument(
          samples.stream()
              .anyMatch(
                  sample ->
                      sample.processName().equals(host.getServerName())
                          && getMeasuredPeriod().contains(sample.timeNanos())),
          "No directory has resource samples of host %s from the measured period",
          host.getName());
    }
  }

  /** Returns the bound of the error with which events are compared with the times of faults. */
  public Duration getClockError() {
    return Duration.ofNanos(
        summaries.stream().mapToLong(summary -> summary.clock().errorNanos()).max().orElseThrow());
  }

  /** Returns the table of where the time goes. */
  public String formatTimeTable(List<RegionFault> regionFaults) {
    return TimeTable.formatTable(hostSamples, getMeasuredPeriod(), listFaultEvents(regionFaults));
  }

  private List<FaultEvent> listFaultEvents(List<RegionFault> regionFaults) {
    Range<Long> period = getMeasuredPeriod();
    List<FaultEvent> faults =
        regionFaults.stream()
            .sorted(Comparator.comparing(RegionFault::startTime))
            .map(RegionFault::toFaultEvent)
            .toList();
    for (FaultEvent fault : faults) {
      checkArgument(
          period.contains(fault.startNanos()) && period.contains(fault.injectedNanos()),
          "The %s is outside the measured period, which began at %s",
          fault.description(),
          Instant.EPOCH.plusNanos(period.lowerEndpoint()));
    }
    return faults;
  }

  public Report createReport(String name, List<RegionFault> regionFaults) throws IOException {
    Range<Long> period = getMeasuredPeriod();
    return Report.create(
        new RunDescription(
            name,
            Topology.REGIONS,
            scenario.providers(),
            scenario.cluster().retention(),
            period.lowerEndpoint(),
            period.upperEndpoint(),
            listFaultEvents(regionFaults),
            samples,
            /* staleRefusalCount= */ 0,
            scenario.expect()),
        recordings);
  }

  private Range<Long> getMeasuredPeriod() {
    long startNanos = summaries.getFirst().measurementStartNanos();
    return Range.closed(startNanos, startNanos + scenario.duration().toNanos());
  }

  private void readDirectory(Path directory) throws IOException {
    samples.addAll(
        SampleFile.readSamples(directory.resolve(SampleFile.FILE_NAME), ResourceSample.class));
    Path hostFile = directory.resolve(HostSample.FILE_NAME);
    if (Files.exists(hostFile)) {
      hostSamples.addAll(SampleFile.readSamples(hostFile, HostSample.class));
    }
    Path summaryFile = directory.resolve(LoadSummary.FILE_NAME);
    if (Files.exists(summaryFile)) {
      LoadSummary summary = new ObjectMapper().readValue(summaryFile.toFile(), LoadSummary.class);
      summaries.add(summary);
      recordings.add(
          new Recording(
              new RunDirectory(directory, false).getRecordDirectory(),
              summary.clock().offsetNanos()));
    }
  }
}
