package dev.baton.harness.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.awaitility.Awaitility.await;

import dev.baton.harness.check.Expectations;
import dev.baton.harness.check.FaultEvent;
import dev.baton.harness.check.FaultImpact;
import dev.baton.harness.check.Findings.Counter;
import dev.baton.harness.check.Rule;
import dev.baton.harness.check.RunDescription;
import dev.baton.harness.client.BatonHttpClient;
import dev.baton.harness.client.BatonJson;
import dev.baton.harness.client.ClientFailover;
import dev.baton.harness.provider.ProviderControl;
import dev.baton.harness.provider.ProviderProcess;
import dev.baton.harness.provider.ProviderProcessConfig;
import dev.baton.harness.record.Recording;
import dev.baton.harness.report.Report;
import dev.baton.harness.workload.ProviderSettings;
import dev.baton.harness.workload.TaskPlan;
import dev.baton.harness.workload.WorkloadSettings;
import dev.baton.sdk.ClusterEndpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class LoadGeneratorTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(40);
  private static final int WAITING_TASK_COUNT = 10;
  private static final List<ProviderSettings> PROVIDERS =
      List.of(
          new ProviderSettings(
              "card",
              1.0,
              false,
              null,
              0,
              Duration.ofMillis(10),
              null,
              null,
              0.1,
              0.0,
              0.05,
              200,
              null));
  private static final WorkloadSettings WORKLOAD =
      new WorkloadSettings(
          1L,
          20.0,
          null,
          0.2,
          0.2,
          new WorkloadSettings.TaskDuration(null, Duration.ofSeconds(1), Duration.ofSeconds(2)),
          null,
          null,
          200,
          null,
          null,
          null,
          WAITING_TASK_COUNT,
          null,
          Duration.ofMillis(1));

  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource
  void drivesEveryTaskToCompletionAroundRefusingRegion(ClientFailover failover) throws IOException {
    long startNanos = System.nanoTime();
    runLoad(failover);
    var isolation =
        new FaultEvent(
            "isolation of a",
            FaultImpact.ISOLATION,
            Set.of("a"),
            null,
            startNanos,
            startNanos,
            FaultEvent.NOT_HEALED);

    Report report =
        Report.create(
            new RunDescription(
                "test",
                List.of("a", "b", "c"),
                PROVIDERS,
                Duration.ofHours(1),
                startNanos,
                System.nanoTime(),
                List.of(isolation),
                List.of(),
                0,
                Expectations.NONE),
            List.of(new Recording(directory, 0)));

    assertThat(report.failures()).as(report.formatText()).isEmpty();
    assertThat(report.counts())
        .containsEntry(Counter.COMPLETED_TASKS, report.counts().get(Counter.SAVED_TASKS));
    assertThat(report.counts().get(Counter.OPERATOR_DECISIONS))
        .isPositive()
        .isEqualTo(report.counts().get(Counter.LOST_REPLIES));
    assertThat(report.figures().signalBurst().taskCount()).isEqualTo(WAITING_TASK_COUNT);
    assertThat(report.rules())
        .filteredOn(rule -> rule.judgedCount() == 0)
        .map(Report.RuleResult::rule)
        .containsExactly(Rule.IDENTICAL_RESEND);
  }

  @Test
  void drawsTasksWithZipfPopularity() {
    var tasks = new LiveTasks();
    IntStream.range(0, 1000)
        .forEach(index -> tasks.add(new LiveTask(index, 0, new TaskPlan.Builder().build())));
    var random = new SplittableRandom(1);
    int[] readCounts = new int[1000];

    for (int count = 0; count < 500_000; count++) {
      readCounts[tasks.drawByZipf(random).taskIndex]++;
    }

    assertThat(readCounts[0]).isCloseTo(2 * readCounts[1], withinPercentage(3));
    assertThat(readCounts[0]).isCloseTo(10 * readCounts[9], withinPercentage(5));
  }

  @Test
  void keepsScheduledTimesOfArrivalsAfterStall() {
    List<Long> arrivalNanos = new ArrayList<>();

    new PoissonProcess(new SplittableRandom(1), 0)
        .advanceTo(10_000_000_000L, 1000, arrivalNanos::add);

    assertThat(arrivalNanos).hasSizeBetween(9700, 10_300).isSorted();
    assertThat(arrivalNanos.get(5000)).isCloseTo(5_000_000_000L, withinPercentage(5));
  }

  private void runLoad(ClientFailover failover) {
    var config =
        new ProviderProcessConfig(
            InMemoryPlanServer.HOST, 0, PROVIDERS, List.of(0), 1, directory, null);
    try (var providers = ProviderProcess.start(config);
        var control = new ProviderControl(config.host(), providers.getControlPort());
        var server = new InMemoryPlanServer(providers.getProviderPort(0));
        var client =
            new BatonHttpClient(
                Stream.of(false, true, true).map(server::startRegion).map(List::of).toList(),
                ClusterEndpoint.of("http://" + InMemoryPlanServer.HOST),
                (taskIndex, plan, calls) -> BatonJson.formatStart("plan", taskIndex, plan, calls),
                failover);
        var load =
            new LoadGenerator(
                WORKLOAD, PROVIDERS, client, control, directory, new LoadShare(1, 3))) {
      load.start().join();
      await().atMost(TIMEOUT).until(() -> load.getProgress().finishedTaskCount() >= 100);
      load.signalWaitingTasks(OptionalInt.of(1));
      load.stopAndDrain(TIMEOUT);
    }
  }
}
