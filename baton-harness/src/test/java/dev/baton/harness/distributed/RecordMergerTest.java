package dev.baton.harness.distributed;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.baton.harness.check.Expectations;
import dev.baton.harness.check.HistoryBuilder;
import dev.baton.harness.check.ResourceSample;
import dev.baton.harness.check.ResourceSample.Role;
import dev.baton.harness.check.Times;
import dev.baton.harness.cluster.RunDirectory;
import dev.baton.harness.distributed.RegionFault.Kind;
import dev.baton.harness.network.HostId;
import dev.baton.harness.report.Figures;
import dev.baton.harness.scenario.ScenarioLoader;
import dev.baton.harness.scenario.ScenarioOverrides;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordMergerTest {
  private static final Instant START_TIME = Instant.parse("2027-01-08T12:00:00Z");
  private static final Deployment DEPLOYMENT =
      new Deployment(
          ScenarioLoader.loadScenario(
              Path.of("..", "scenarios", "machines", "30k.yaml").toUri(), ScenarioOverrides.NONE),
          nCopies(3, "127.0.0.1"),
          nCopies(2, "127.0.0.1"));

  private final List<Path> directories = new ArrayList<>();
  @TempDir Path root;

  /** The second generator's clock is 500 s ahead. Its call arrives 13 s into the run. */
  @BeforeEach
  void writeRun() throws IOException {
    var firstHistory = new HistoryBuilder();
    firstHistory.runDelayedTask(1, 1.2);
    writeLoad(1, firstHistory, 0);
    var secondHistory = new HistoryBuilder();
    secondHistory.skipTaskIndexes(3);
    secondHistory.runDelayedTask(510.2, 513);
    writeLoad(2, secondHistory, 500);
    for (HostId host : DEPLOYMENT.listHosts()) {
      writeSamples(host.getServerName(), Role.SERVER, 70);
    }
  }

  @Test
  void convertsEventsAndSamplesToOneClock() throws IOException {
    RegionFault crash =
        RegionFault.parseFault(Kind.CRASH, "a,2027-01-08T12:00:10Z,2027-01-08T12:00:10.1Z");

    Figures figures =
        new RecordMerger(DEPLOYMENT, directories).createReport("test", List.of(crash)).figures();

    assertThat(figures.takeoverSeconds()).isCloseTo(3, within(0.011));
    assertThat(figures.total().cpuMicrosPerCall()).isEqualTo(3 * 1000 / 2.0);
  }

  @Test
  void showsTimeOfEachPhaseWithoutFailedRegion() throws IOException {
    for (HostId host : DEPLOYMENT.listHosts()) {
      writeHostSamples(host.getName(), /* idleCoreCount= */ host.region().equals("a") ? 0 : 3);
    }
    RegionFault crash =
        RegionFault.parseFault(
            Kind.CRASH, "a,2027-01-08T12:00:10Z,2027-01-08T12:00:11Z,2027-01-08T12:00:20Z");

    String table = new RecordMerger(DEPLOYMENT, directories).formatTimeTable(List.of(crash));

    assertThat(table.lines().map(line -> line.replaceAll(" {2,}", "|")))
        .contains(
            "Half / 90% / last server|Steady|crash of region a|return",
            "Ready after, s|4/4/4 a1",
            "Cores not idle, %|25/100/100 a1|25/25/25 c1|25/100/100 a1",
            "% of cores: sending|25|25|25",
            "% of cores: waiting, idle|50|75|50",
            "CPU µs a call: all|100|100|100");
  }

  @Test
  void refusesUnfinishedLoadGenerator() throws IOException {
    Files.delete(directories.get(1).resolve(LoadSummary.FILE_NAME));

    assertThatThrownBy(() -> new RecordMerger(DEPLOYMENT, directories))
        .hasMessageContaining("load generators [1], expected [1, 2]");
  }

  @Test
  void refusesMissingHost() {
    directories.removeLast();

    assertThatThrownBy(() -> new RecordMerger(DEPLOYMENT, directories))
        .hasMessageContaining("host c1");
  }

  @Test
  void refusesCrashOutsideMeasuredPeriod() throws IOException {
    var merger = new RecordMerger(DEPLOYMENT, directories);
    var crash = new RegionFault(Kind.CRASH, "a", START_TIME.minusSeconds(1), START_TIME, null);

    assertThatThrownBy(() -> merger.createReport("test", List.of(crash)))
        .hasMessageContaining("outside the measured period");
  }

  @Test
  void refusesTruncatedEventFile() throws IOException {
    Path file = directories.getFirst().resolve("records/clients.events");
    byte[] contents = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(contents, contents.length - 1));
    var merger = new RecordMerger(DEPLOYMENT, directories);

    assertThatThrownBy(() -> merger.createReport("test", List.of()))
        .hasMessageContaining("partial record");
  }

  private void writeLoad(int loadNumber, HistoryBuilder history, double localStartSeconds)
      throws IOException {
    SampleFile samples = writeSamples("load-" + loadNumber, Role.HARNESS, localStartSeconds);
    history.writeRun(samples.directory().getRecordDirectory(), Expectations.NONE);
    new ObjectMapper()
        .writeValue(
            samples.directory().root().resolve(LoadSummary.FILE_NAME).toFile(),
            new LoadSummary(loadNumber, Times.toEpochNanos(START_TIME), samples.clock()));
  }

  /** The host has 4 cores, sends 10,000 calls/s with one, and is ready from 25 s on. */
  private void writeHostSamples(String hostName, int idleCoreCount) {
    var file =
        new SampleFile(
            new RunDirectory(root.resolve("server-" + hostName), false),
            new ClockOffset(Times.toEpochNanos(START_TIME), 0));
    var machine =
        new MachineCounters(
            (4 - idleCoreCount) * Times.SECOND, idleCoreCount * Times.SECOND, 0, 0, 0);
    for (int second = 1; second <= 30; second++) {
      file.appendHostSample(
          new HostSample(
              second * Times.SECOND,
              Times.SECOND,
              hostName,
              machine,
              Map.of(ThreadKind.GATEWAY, Times.SECOND),
              0,
              Map.of("baton_calls_total", 10_000.0, "baton_ready", second < 25 ? 0.0 : 1.0)));
    }
  }

  /** The process uses 1 ms of CPU time in the first second of the run. */
  private SampleFile writeSamples(String processName, Role role, double localStartSeconds)
      throws IOException {
    long startNanos = HistoryBuilder.toNanos(localStartSeconds);
    var samples =
        new SampleFile(
            RunDirectory.createDirectory(root.resolve(processName)),
            new ClockOffset(Times.toEpochNanos(START_TIME) - startNanos, 0));
    samples.accept(new ResourceSample(startNanos, role, processName, 1, 0, 0, 0, 0));
    samples.accept(
        new ResourceSample(
            startNanos + Times.SECOND, role, processName, 1, Times.MILLISECOND, 0, 0, 0));
    directories.add(samples.directory().root());
    return samples;
  }
}
