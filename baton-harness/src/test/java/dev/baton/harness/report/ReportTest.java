package dev.baton.harness.report;

import static dev.baton.harness.check.HistoryBuilder.NON_DEDUPLICATING_PROVIDER;
import static dev.baton.harness.check.HistoryBuilder.REGION_B;
import static dev.baton.harness.check.HistoryBuilder.createStep;
import static dev.baton.harness.check.HistoryBuilder.toNanos;
import static dev.baton.harness.record.StatusSummary.State.COMPLETED;
import static dev.baton.harness.record.StatusSummary.State.RUNNING;
import static dev.baton.harness.record.StepStatus.State.NOT_APPLIED;
import static dev.baton.harness.record.StepStatus.State.PENDING;
import static dev.baton.harness.record.StepStatus.State.UNRESOLVED;
import static dev.baton.harness.workload.TaskPlan.StepKind.CALL;
import static dev.baton.harness.workload.TaskPlan.StepKind.PARALLEL_CALL;
import static dev.baton.harness.workload.TaskPlan.StepKind.SIGNAL;
import static dev.baton.harness.workload.TaskPlan.StepKind.SLEEP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.baton.harness.check.Expectations;
import dev.baton.harness.check.FaultImpact;
import dev.baton.harness.check.HistoryBuilder;
import dev.baton.harness.check.ResourceSample;
import dev.baton.harness.check.ResourceSample.Role;
import dev.baton.harness.check.Times;
import dev.baton.harness.record.Component;
import dev.baton.harness.record.Event.HarnessLagged;
import dev.baton.harness.record.Event.WriteKind;
import dev.baton.harness.record.ReplyCode;
import dev.baton.harness.report.Figures.Exposure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportTest {
  private final HistoryBuilder history = new HistoryBuilder();
  @TempDir Path directory;

  @BeforeEach
  void crashRegionA() {
    history.addFault(FaultImpact.SERVER_CRASH, "a", 10, 25);
  }

  @Test
  void measuresCallDelayFromReadyTime() throws IOException {
    history
        .startTask(0, CALL, SLEEP, CALL, SIGNAL, CALL)
        .sendCall(0, 0.15, 1)
        .sendCall(2, 4.07, 5)
        .sendWrite(WriteKind.SIGNAL, 3, 8, REGION_B, ReplyCode.CREATED)
        .sendCall(4, 8.19, 8.5)
        .readCompletedStatus(9);

    Figures.Latency delay = computeFigures().total().callDelay();

    assertThat(delay.count()).isEqualTo(3);
    assertThat(delay.p50Millis()).isCloseTo(70, within(0.1));
    assertThat(delay.maxMillis()).isCloseTo(90, within(0.1));
  }

  @Test
  void measuresTakeoverOfFaultAndHealSeparately() throws IOException {
    history.runDelayedTask(10.2, 12.5);
    history.runDelayedTask(26, 29);

    var transitions = computeFigures().transitions();

    assertThat(transitions.get(0).takeoverSeconds()).isCloseTo(2.5, within(0.011));
    assertThat(transitions.get(1).takeoverSeconds()).isCloseTo(4.0, within(0.011));
    assertThat(createReport().formatText().lines().toList().getLast())
        .startsWith("PASSED test: takeover 4.00 s");
  }

  @Test
  void measuresTakeoverToEndOfLastStall() throws IOException {
    history.runDelayedTask(10.2, 12.5);
    history.runDelayedTask(18, 20);

    assertThat(computeFigures().takeoverSeconds()).isCloseTo(10, within(0.011));
    assertThat(computeFigures().transitions().getFirst().stallEndSeconds())
        .containsExactly(2.5, 10.0);
    assertThat(computeFigures().mostDelayedTasks()).hasSize(2);
  }

  @Test
  void listsEachStallWithRegionsAndTriggersOfItsCalls() throws IOException {
    history.runDelayedTask(10.2, 12.5);
    history.runDelayedTask(10.4, 12);
    history
        .startTask(14, CALL, SLEEP, CALL, PARALLEL_CALL)
        .setOwner(REGION_B, 2)
        .sendCall(0, 14.2, 15)
        .sendCall(2, 21, 22)
        .sendCall(3, 21, 22)
        .readCompletedStatus(23);

    assertThat(computeFigures().stalls())
        .containsExactly(
            new Figures.Stall(11.3, 12.5, 2, Map.of("b", 2L), Map.of("start", 2L)),
            new Figures.Stall(19, 21, 1, Map.of("b", 2L), Map.of("sleep", 2L)));
  }

  @Test
  void describesLastOverdueTaskOfEachStall() throws IOException {
    history.runDelayedTask(10.2, 13);
    history.runDelayedTask(11.5, 13.2);
    history.runDelayedTask(18, 20);

    assertThat(computeFigures().lastTasksOfStalls())
        .satisfiesExactly(
            first -> assertThat(first.message()).startsWith("trip-1:"),
            second -> assertThat(second.message()).startsWith("trip-2:"));
  }

  @Test
  void printsHistoryOfEffectListedWithoutFault() throws IOException {
    history.startTask(1, CALL).sendCall(0, 1.2, 2).listEffect(0, 3).readCompletedStatus(11);

    assertThat(createReport().formatText())
        .containsSubsequence(
            "Violation of P6",
            "1.200 s call-0 arrived",
            "3.000 s call-0 listed: reason=gateway_unreachable",
            "10.000 s FAULT",
            "final read");
  }

  @Test
  void requiresTakeoverAfterFailedServerWasRemoved() throws IOException {
    history.addFault(FaultImpact.SERVER_CRASH, "c", 20, 22);
    assertThat(computeFigures().transitions()).anyMatch(Figures.Transition::quorumLost);

    history.addFault(FaultImpact.SERVER_REMOVAL, "a", 15, 16);
    assertThat(computeFigures().transitions()).noneMatch(Figures.Transition::quorumLost);
  }

  @Test
  void countsSuccessorOfReplySavedBeforeFaultTowardTakeover() throws IOException {
    history
        .startTask(9, CALL, CALL)
        .sendCall(0, 9.2, 9.9)
        .setOwner(REGION_B, 2)
        .sendCall(1, 13, 14)
        .readCompletedStatus(15);

    assertThat(computeFigures().takeoverSeconds()).isCloseTo(3, within(0.011));
  }

  @Test
  void ignoresOneOverdueTaskInAThousand() throws IOException {
    history
        .startTask(10.2, CALL, PARALLEL_CALL)
        .setOwner(REGION_B, 2)
        .sendCall(0, 15, 16)
        .sendCall(1, 15, 16)
        .readCompletedStatus(17);
    for (int count = 0; count < 999; count++) {
      history.startTask(0, SIGNAL, CALL).readFinalStatus(40, RUNNING, createStep(0, PENDING));
    }

    assertThat(computeFigures().takeoverSeconds()).isZero();
  }

  @Test
  void countsExposedCallAndSuccessorTowardResolution() throws IOException {
    history
        .startTask(9, CALL, CALL)
        .sendCall(0, 9.2, 10.5)
        .setOwner(REGION_B, 2)
        .listEffect(0, 12)
        .queryOutcome(0, 17)
        .sendCall(1, 17.5, 18)
        .readCompletedStatus(19);

    Figures figures = computeFigures();

    assertThat(figures.takeoverSeconds()).isZero();
    assertExposure(figures, 7.5, 1, 0, 0);
  }

  @Test
  void countsUnsentCallWithoutDeduplicationAsOperatorCase() throws IOException {
    history
        .planTask(9.8, NON_DEDUPLICATING_PROVIDER, CALL)
        .sendStart(9.8, REGION_B, ReplyCode.CREATED)
        .listEffect(0, 12)
        .sendWrite(WriteKind.OPERATOR_DECISION, 0, 17, REGION_B, ReplyCode.OK)
        .readFinalStatus(19, COMPLETED, createStep(0, NOT_APPLIED));

    Figures figures = computeFigures();

    assertThat(figures.takeoverSeconds()).isZero();
    assertExposure(figures, 2, 0, 1, 0);
  }

  @Test
  void countsUnsentCallWithDeduplicationTowardTakeover() throws IOException {
    history
        .startTask(9.8, CALL)
        .listEffect(0, 12)
        .setOwner(REGION_B, 2)
        .sendCall(0, 13, 14)
        .readCompletedStatus(15);

    assertThat(computeFigures().takeoverSeconds()).isCloseTo(3, within(0.011));
  }

  @Test
  void reportsNoResolutionWhileExposedCallIsUnresolved() throws IOException {
    history
        .startTask(9, CALL)
        .sendCall(0, 9.2, 10.5)
        .listEffect(0, 12)
        .readFinalStatus(40, RUNNING, createStep(0, UNRESOLVED));

    assertExposure(computeFigures(), Double.POSITIVE_INFINITY, 0, 0, 1);
  }

  @Test
  void sumsCpuTimeOfServersAndWorkersAcrossRestarts() throws IOException {
    history.runDelayedTask(1, 1.2);
    history.runDelayedTask(2, 2.2);
    addCpuSample(0, Role.SERVER, 1, 5000);
    addCpuSample(10, Role.SERVER, 1, 5300);
    addCpuSample(40, Role.SERVER, 2, 100);
    addCpuSample(0, Role.WORKER, 3, 0);
    addCpuSample(80, Role.WORKER, 3, 200);
    addCpuSample(0, Role.HARNESS, 4, 0);
    addCpuSample(40, Role.HARNESS, 4, 9000);

    assertThat(computeFigures().total().cpuMicrosPerCall()).isEqualTo((300 + 100 + 100) / 2.0);
  }

  @Test
  void dividesDiskWritesOfBusiestRegionByPayloadBytes() throws IOException {
    history.runDelayedTask(1, 1.2);
    history.runDelayedTask(2, 2.2);
    Map.of("server-a1", 1000, "server-b1", 2500, "server-b2", 3500, "worker-b1-1", 9000)
        .forEach(
            (name, writtenBytes) -> {
              Role role = name.startsWith("server") ? Role.SERVER : Role.WORKER;
              history.addResourceSample(
                  new ResourceSample(toNanos(0), role, name, 1, 0, 0, 0, 700));
              history.addResourceSample(
                  new ResourceSample(toNanos(40), role, name, 1, 0, 0, 0, 700 + writtenBytes));
            });

    assertThat(computeFigures().total().diskBytesPerPayloadByte())
        .isEqualTo((2500 + 3500) / (2.0 * HistoryBuilder.PAYLOAD_BYTES));
  }

  @Test
  void warnsWhenHarnessLagged() throws IOException {
    history.addEvent(new HarnessLagged(toNanos(5), Component.CLIENTS, Times.SECOND));

    assertThat(createReport().harness().keptUp()).isFalse();
    assertThat(createReport().formatText()).contains("the harness did not keep up");
  }

  @Test
  void writesJsonAndWellFormedChart() throws Exception {
    history.runDelayedTask(10.2, 12.5);

    createReport().writeJson(directory.resolve("report.json"));
    createReport().writeChart(directory.resolve("chart.svg"));

    JsonNode json = new ObjectMapper().readTree(directory.resolve("report.json").toFile());
    assertThat(json.at("/figures/takeover_seconds").asDouble()).isCloseTo(2.5, within(0.011));
    var chart =
        DocumentBuilderFactory.newInstance()
            .newDocumentBuilder()
            .parse(directory.resolve("chart.svg").toFile());
    assertThat(chart.getDocumentElement().getTextContent())
        .contains("<fault> of a: takeover 2.5 s");
  }

  private static void assertExposure(
      Figures figures,
      double resolutionSeconds,
      int reconciledCount,
      int operatorCount,
      int unresolvedCount) {
    assertThat(figures.transitions().getFirst().exposure())
        .returns(resolutionSeconds, Exposure::resolutionSeconds)
        .returns(reconciledCount, Exposure::reconciledCount)
        .returns(operatorCount, Exposure::operatorCount)
        .returns(unresolvedCount, Exposure::unresolvedCount);
  }

  private void addCpuSample(double seconds, Role role, long processId, long cpuMicros) {
    history.addResourceSample(
        new ResourceSample(
            toNanos(seconds), role, role.name(), processId, cpuMicros * 1000, 0, 0, 0));
  }

  private Report createReport() throws IOException {
    return history.createReport(directory, Expectations.NONE);
  }

  private Figures computeFigures() throws IOException {
    return createReport().figures();
  }
}
