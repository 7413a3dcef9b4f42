package dev.baton.harness.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import dev.baton.harness.fault.ScheduledFault;
import dev.baton.harness.workload.ProviderSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class ScenarioLoaderTest {
  private static final Path SCENARIOS = Path.of("..", "scenarios");

  @TempDir private Path directory;

  static Stream<Path> listScenarioFiles() throws IOException {
    return Streams.concat(
            MoreFiles.listFiles(SCENARIOS).stream(),
            MoreFiles.listFiles(SCENARIOS.resolve("machines")).stream(),
            MoreFiles.listFiles(SCENARIOS.resolve("slow")).stream())
        .filter(Files::isRegularFile);
  }

  @ParameterizedTest
  @MethodSource("listScenarioFiles")
  void everyScenarioHasProviderWithoutDeduplication(Path file) {
    assertThat(load(file, ScenarioOverrides.NONE).providers())
        .anyMatch(provider -> !provider.deduplicates());
  }

  @Test
  void mergesMappingsAndReplacesListsOfBaseFile() throws IOException {
    Files.writeString(
        directory.resolve("base file.yaml"),
        "{duration: 9s, workload: {seed: 7, starts_per_second: 1}, providers: [{name: hotel}]}");
    Path file =
        Files.writeString(
            directory.resolve("test.yaml"),
            "{extends: base file.yaml, workload: {starts_per_second: 2}, providers: [{name: card}]}");

    Scenario scenario = load(file, ScenarioOverrides.NONE);

    assertThat(scenario.duration()).hasSeconds(9);
    assertThat(scenario.workload().seed()).isEqualTo(7);
    assertThat(scenario.workload().startsPerSecond()).isEqualTo(2);
    assertThat(scenario.providers()).extracting(ProviderSettings::name).containsExactly("card");
  }

  @Test
  void overridesScaleLoadAndSchedule() {
    var overrides =
        new ScenarioOverrides(
            1320.0,
            "1m",
            5L,
            "b",
            Map.of("cluster.workers_per_server", "3"),
            List.of("-Xmx1g"),
            List.of());

    Scenario scenario = load(SCENARIOS.resolve("region-crash.yaml"), overrides);

    assertThat(scenario.workload().computeCallsPerSecond()).isEqualTo(1320);
    assertThat(scenario.providers().getFirst().statusQueriesPerSecond()).isEqualTo(20);
    assertThat(scenario.workload().seed()).isEqualTo(5);
    assertThat(scenario.faults().getFirst().at()).hasSeconds(20);
    assertThat(scenario.cluster().workersPerServer()).isEqualTo(3);
    assertThat(scenario.cluster().serverJavaOptions()).containsExactly("-Xmx1g");
  }

  @Test
  void seedDeterminesRandomFaults() {
    assertThat(drawFaults(1))
        .hasSizeGreaterThan(5)
        .isEqualTo(drawFaults(1))
        .isNotEqualTo(drawFaults(2));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          cluster: {servers: 2}                                    | cluster.servers: unknown key
          warm_up: 10                                              | warm_up: '10' is not a duration
          faults: [{inject: {kind: flood}}]                        | flood
          faults: [{target: d, inject: {kind: crash}}]             | selects no host
          faults: [{at: 8s, duration: 5s, inject: {kind: crash}}]  | lasts until 13 s
          faults: [{inject: {kind: crash, disk: synced_only}}]     | needs cluster.disk: volatile
          faults: [{inject: {kind: slow_disk, sync_delay: 1s}}]    | needs cluster.disk: throttled
          faults: [{inject: {kind: slow_links}}]                   | needs delay, loss_percent or
          faults: [{inject: {kind: slow_links, throughput: {}}}]   | throughput needs either
          faults: [{inject: {kind: slow_links, throughput: {fraction: 0.5}}}] | at least 10 s
          faults: [{inject: {kind: limit_cores}}]                  | positive number of cores
          faults: [{inject: {kind: duty_cycle, run: 1s}}]          | run and stop
          cluster: {derived_requests: true}                        | needs typed_tasks
          extends: test.yaml                                       | nested more than 8 deep
          """)
  void refusesInvalidScenario(String line, String expectedMessage) throws IOException {
    Path file =
        Files.writeString(directory.resolve("test.yaml"), "duration: 10s\nworkload: {}\n" + line);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> load(file, ScenarioOverrides.NONE))
        .withMessageContainingAll("test.yaml", expectedMessage);
  }

  private static List<ScheduledFault> drawFaults(long seed) {
    var overrides = new ScenarioOverrides(null, null, seed, "a", Map.of(), List.of(), List.of());
    return load(SCENARIOS.resolve("random-faults.yaml"), overrides).listAllFaults();
  }

  private static Scenario load(Path file, ScenarioOverrides overrides) {
    return ScenarioLoader.loadScenario(file.toUri(), overrides);
  }
}
