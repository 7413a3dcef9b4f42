package dev.baton.harness.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import dev.baton.harness.check.Expectations;
import dev.baton.harness.check.FaultImpact;
import dev.baton.harness.check.HistoryBuilder;
import dev.baton.harness.workload.TaskPlan.StepKind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeakCallDelayTest {
  private static final int FAULT = 0;
  private static final int HEAL = 1;

  private final HistoryBuilder history = new HistoryBuilder();
  @TempDir Path directory;

  @BeforeEach
  void crashRegionA() {
    history.addFault(FaultImpact.SERVER_CRASH, "a", 10, 25);
  }

  @Test
  void measuresTakeoverThatMakesNoCallOverdue() throws IOException {
    addCalls(1, 10.5, 0.9);
    addCalls(1, 26, 0.3);

    Report report = history.createReport(directory, Expectations.NONE);
    report.writeJson(directory.resolve("report.json"));

    JsonNode figures =
        new ObjectMapper().readTree(directory.resolve("report.json").toFile()).path("figures");
    assertThat(figures.path("takeover_seconds").asDouble()).isZero();
    assertThat(figures.path("peak_call_delay_millis").asDouble()).isCloseTo(900, within(1.0));
    assertThat(figures.at("/transitions/1/peak_call_delay_millis").asDouble())
        .isCloseTo(300, within(1.0));
    assertThat(report.formatText())
        .containsPattern("heal of <fault> of a +25.0 +0.00 +300 ")
        .contains("peak call delay 900 ms");
  }

  @Test
  void reportsDelayByOriginAndByReadyTime() throws IOException {
    addCalls(1, 10.7, 0.9);

    Figures figures = history.createReport(directory, Expectations.NONE).figures();

    assertThat(figures.transitions().get(FAULT).peakCallDelayMillisByOrigin())
        .containsOnlyKeys("b/start")
        .allSatisfy((_, millis) -> assertThat(millis).isCloseTo(900, within(1.0)));
    assertThat(figures.samples())
        .filteredOn(sample -> sample.callDelay().count() > 0)
        .extracting(Figures.Sample::timeSeconds)
        .containsExactly(11.0);
  }

  @Test
  void ignoresFewerThanOneCallInAThousand() throws IOException {
    addCalls(1, 12, 0.9);
    addCalls(1500, 12, 0.05);

    assertThat(computePeakMillis(FAULT)).isCloseTo(50, within(1.0));
  }

  @Test
  void isNotDilutedByCallsOutsideTheWindow() throws IOException {
    addCalls(1, 12, 0.9);
    addCalls(1500, 12, 0.05);
    addCalls(1, 15, 0.7);

    assertThat(computePeakMillis(FAULT)).isCloseTo(700, within(1.0));
  }

  @Test
  void attributesCallThatWasReadyJustBeforeTransitionToIt() throws IOException {
    addCalls(1, 5, 0.95);
    addCalls(1, 12, 0.1);
    addCalls(1, 24.95, 0.8);

    assertThat(computePeakMillis(FAULT)).isCloseTo(100, within(1.0));
    assertThat(computePeakMillis(HEAL)).isCloseTo(800, within(1.0));
  }

  @Test
  void leavesOutSuccessorOfExposedCall() throws IOException {
    addCalls(1, 12, 0.1);
    history
        .startTask(9, StepKind.CALL, StepKind.CALL)
        .sendCall(0, 9.2, 10.5)
        .setOwner(HistoryBuilder.REGION_B, 2)
        .listEffect(0, 12)
        .queryOutcome(0, 17)
        .sendCall(1, 17.5, 18)
        .readCompletedStatus(19);

    assertThat(computePeakMillis(FAULT)).isCloseTo(100, within(1.0));
  }

  @Test
  void failsRunThatExceedsLimits() throws IOException {
    addCalls(1, 10.5, 1.5);
    addCalls(1, 13, 1.2);
    addCalls(1, 26, 0.5);
    var limits =
        Map.of(
            "maxPeakCallDelay",
            "PT1S",
            "maxMedianPeakCallDelay",
            "PT0.75S",
            "maxHealPeakCallDelay",
            "PT0.4S",
            "maxStalls",
            1);
    Expectations expectations =
        new ObjectMapper()
            .registerModule(new JavaTimeModule())
            .convertValue(limits, Expectations.class);

    assertThat(history.createReport(directory, expectations).failures())
        .containsExactlyInAnyOrder(
            "The peak call delay after <fault> of a is 1.50 s, expected at most 1.00 s",
            "The median peak call delay is 1.50 s, expected at most 0.75 s",
            "The peak call delay after heal of <fault> of a is 0.50 s, expected at most 0.40 s",
            "The run has 2 stalls, expected at most 1");
  }

  /** A start is acknowledged 100 ms after it is sent. */
  private void addCalls(int callCount, double readySeconds, double delaySeconds) {
    for (int count = 0; count < callCount; count++) {
      history.runDelayedTask(readySeconds - 0.1, readySeconds + delaySeconds);
    }
  }

  private double computePeakMillis(int transitionIndex) throws IOException {
    return history
        .createReport(directory, Expectations.NONE)
        .figures()
        .transitions()
        .get(transitionIndex)
        .peakCallDelayMillis();
  }
}
