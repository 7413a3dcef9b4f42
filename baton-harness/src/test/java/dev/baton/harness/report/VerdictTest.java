package dev.baton.harness.report;

import static dev.baton.harness.check.HistoryBuilder.DEDUPLICATING_PROVIDER;
import static dev.baton.harness.check.HistoryBuilder.REGION_B;
import static dev.baton.harness.check.HistoryBuilder.toNanos;
import static dev.baton.harness.workload.TaskPlan.StepKind.CALL;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.baton.harness.check.Expectations;
import dev.baton.harness.check.FaultImpact;
import dev.baton.harness.check.HistoryBuilder;
import dev.baton.harness.check.ResourceSample;
import dev.baton.harness.check.ResourceSample.Role;
import dev.baton.harness.record.Event;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VerdictTest {
  private final HistoryBuilder history = new HistoryBuilder();
  @TempDir Path directory;

  @BeforeEach
  void crashRegionA() {
    history.addFault(FaultImpact.SERVER_CRASH, "a", 10, 25);
  }

  @ParameterizedTest
  @CsvSource({"19, true", "40, false"})
  void requiresDiskUseToStopGrowingDuringOutage(int growthEndSeconds, boolean expectedToPass)
      throws IOException {
    history.runDelayedTask(1, 1.2);
    for (int seconds = 0; seconds < 40; seconds++) {
      history.addResourceSample(
          new ResourceSample(
              toNanos(seconds),
              Role.SERVER,
              "b1",
              1,
              0,
              0,
              Math.min(seconds, growthEndSeconds),
              0));
    }
    Expectations expectations =
        new ObjectMapper()
            .convertValue(
                Map.of("resources", Map.of("maxDiskGrowthPercent", 10)), Expectations.class);

    assertThat(history.createReport(directory, expectations).passed()).isEqualTo(expectedToPass);
  }

  @Test
  void failsRunThatMissesExpectations() throws IOException {
    history.runDelayedTask(10.2, 12.5);

    history.startTask(1, CALL).sendCall(0, 1.2, 2).setOwner(REGION_B, 2).readCompletedStatus(3);
    history.addEvent(
        new Event.StatusQueried(
            Event.NO_TASK,
            0,
            toNanos(5),
            REGION_B,
            DEDUPLICATING_PROVIDER,
            Event.QueryAnswer.OVER_CAP));
    var expectations =
        new Expectations(
            Duration.ofSeconds(2),
            Duration.ofSeconds(1),
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            600,
            true,
            true,
            true,
            true);

    assertThat(history.createReport(directory, expectations).failures())
        .containsExactlyInAnyOrder(
            "The takeover after <fault> of a is 2.50 s, expected at most 2.00 s",
            "The median takeover is 2.50 s, expected at most 1.00 s",
            "The providers completed 0 calls/s, expected at least 600",
            "1 tasks changed their owner",
            "1 status queries exceeded the cap of airline",
            "No stale commit or call was refused",
            "No write was refused with 429");
  }

  @Test
  void judgesEachPeriodOfAnOverload() throws IOException {
    history.addFault(FaultImpact.OVERLOAD, "a", 10, 20);
    history.runDelayedTask(12, 14.1);
    history.runDelayedTask(30, 30.1);
    history.addEvent(new Event.RepliesCounted(toNanos(37), 1000, 11));
    history.addEvent(new Event.RepliesCounted(toNanos(39), 1000, 10));
    var expectations =
        new Expectations(
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            new Expectations.OverloadLimits(
                0, 5, Duration.ofSeconds(1), Duration.ofSeconds(10), /* surgeRefused= */ true),
            0,
            false,
            false,
            false,
            false);

    assertThat(history.createReport(directory, expectations).failures())
        .containsExactly(
            "The providers completed 0 calls/s from 10 s (<fault> of a), expected at least 5",
            "No request was refused with 429 from 10 s (<fault> of a)",
            "The call delay p99 from 10 s (<fault> of a) is 2.00 s, expected at most 1.00 s",
            "The recovery from 25 s (no fault) is 12.00 s, expected at most 10.00 s");
  }

  @Test
  void failsRunThatTestedNothing() throws IOException {
    history.addFault(FaultImpact.ISOLATION, "b", 30, 38);

    assertThat(history.createReport(directory, Expectations.NONE).failures())
        .containsExactly("No call was completed", "No write was refused during <fault> of b");
  }
}
