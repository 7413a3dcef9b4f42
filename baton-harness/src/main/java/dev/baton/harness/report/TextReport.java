package dev.baton.harness.report;

import static dev.baton.harness.report.TextTable.formatCount;
import static dev.baton.harness.report.TextTable.formatNumber;

import com.google.common.collect.Iterables;
import dev.baton.harness.check.TaskExample;
import dev.baton.harness.report.Figures.Exposure;
import dev.baton.harness.report.Figures.Latency;
import dev.baton.harness.report.Figures.Phase;
import dev.baton.harness.report.Figures.ProcessUsage;
import dev.baton.harness.report.Figures.Transition;
import dev.baton.harness.report.Report.RuleResult;
import java.util.List;
import java.util.Locale;

/** Formats a report for a terminal. */
final class TextReport {
  private final StringBuilder text = new StringBuilder();

  private TextReport() {}

  static String formatReport(Report report) {
    var output = new TextReport();
    output.appendRules(report.rules());
    output.appendCounts(report);
    Figures figures = report.figures();
    if (figures != null) {
      output.appendProcesses(figures);
      output.appendProviders(figures);
      output.appendPhases(figures);
      output.appendTransitions(figures);
      output.appendOtherFigures(figures);
    }
    output.appendHarnessHealth(report.harness());
    output.appendVerdict(report);
    return output.text.toString();
  }

  private void appendRules(List<RuleResult> rules) {
    var table = new TextTable("Promise", "judged", "violated");
    for (RuleResult result : rules) {
      table.addRow(
          result.promise() + " " + result.rule().getStatement(),
          formatCount(result.judgedCount()),
          formatCount(result.violationCount()));
    }
    table.appendTo(text);
  }

  private void appendCounts(Report report) {
    var table = new TextTable("Observation", "count");
    report
        .counts()
        .forEach(
            (counter, count) -> {
              if (count > 0) {
                table.addRow(
                    counter.name().toLowerCase(Locale.ROOT).replace('_', ' '), formatCount(count));
              }
            });
    table.appendTo(text);
  }

  private void appendProcesses(Figures figures) {
    var table = new TextTable("Process", "cores", "peak resident MiB", "peak disk MiB");
    for (ProcessUsage process : figures.processes()) {
      table.addRow(
          process.name(),
          formatNumber(process.meanCores(), 2),
          formatCount(process.peakResidentBytes() >> 20),
          formatCount(process.peakDiskBytes() >> 20));
    }
    table.appendTo(text);
  }

  private void appendProviders(Figures figures) {
    var table =
        new TextTable(
            "Provider",
            "call delay p50/p99 ms",
            "status queries",
            "cap/s",
            "busy/s",
            "peak/s",
            "429 replies");
    for (Figures.Provider provider : figures.providers()) {
      table.addRow(
          provider.name(),
          formatLatency(provider.callDelay()),
          formatCount(provider.statusQueryCount()),
          formatCount(provider.statusQueryCap()),
          formatNumber(provider.busyQueriesPerSecond(), 0),
          formatCount(provider.peakQueriesPerSecond()),
          formatCount(provider.queriesOverCapCount()));
    }
    table.appendTo(text);
  }

  private void appendPhases(Figures figures) {
    var table =
        new TextTable(
            "Phase (p50/p99 ms, without takeovers)",
            "seconds",
            "calls/s",
            "call delay",
            "start",
            "read",
            "CPU us/call");
    for (Phase phase : Iterables.concat(figures.phases(), List.of(figures.total()))) {
      table.addRow(
          phase.description(),
          formatNumber(phase.startSeconds(), 0) + "-" + formatNumber(phase.endSeconds(), 0),
          formatNumber(phase.callsPerSecond(), 0),
          formatLatency(phase.callDelay()),
          formatLatency(phase.startLatency()),
          formatLatency(phase.readLatency()),
          formatNumber(phase.cpuMicrosPerCall(), 0));
    }
    table.appendTo(text);
  }

  private void appendTransitions(Figures figures) {
    var table =
        new TextTable(
            "Fault or heal",
            "at s",
            "takeover s",
            "stalls",
            "first ends s",
            "resolution s",
            "reconciled",
            "operator",
            "unresolved");
    for (Transition transition : figures.transitions()) {
      String description =
          transition.description() + (transition.quorumLost() ? " (no quorum)" : "");
      String time = formatNumber(transition.timeSeconds(), 1);
      String takeover = formatNumber(transition.takeoverSeconds(), 2);
      List<Double> stallEnds = transition.stallEndSeconds();
      String stallCount = formatCount(stallEnds.size());
      String firstStallEnd =
          formatNumber(stallEnds.isEmpty() ? Double.NaN : stallEnds.getFirst(), 2);
      Exposure exposure = transition.exposure();
      if (exposure == null) {
        table.addRow(description, time, takeover, stallCount, firstStallEnd);
      } else {
        table.addRow(
            description,
            time,
            takeover,
            stallCount,
            firstStallEnd,
            formatNumber(exposure.resolutionSeconds(), 2),
            formatCount(exposure.reconciledCount()),
            formatCount(exposure.operatorCount()),
            formatCount(exposure.unresolvedCount()));
      }
    }
    table.appendTo(text);
  }

  private void appendOtherFigures(Figures figures) {
    Latency delay = figures.callDelayWithTakeovers();
    appendLine(
        "Call delay with takeovers: p50/p99 %s ms, longest %s ms"
            .formatted(formatLatency(delay), formatNumber(delay.maxMillis(), 0)));
    appendLine(
        "Starts acknowledged within 15 s: %s%%"
            .formatted(formatNumber(100 * figures.startFractionWithin15Seconds(), 3)));
    appendLine("Stalls before any fault: " + figures.stallCountBeforeFaults());
    if (figures.signalBurst() != null) {
      appendLine(
          "Signal burst: %s tasks had reached a provider or were listed after %s s"
              .formatted(
                  formatCount(figures.signalBurst().taskCount()),
                  formatNumber(figures.signalBurst().recoverySeconds(), 2)));
    }
  }

  private void appendHarnessHealth(HarnessHealth health) {
    appendLine(
        health.keptUp()
            ? "The harness kept up:"
            : "WARNING: the harness did not keep up, so latencies are imprecise:");
    for (HarnessHealth.Lag lag : health.lags()) {
      appendLine(
          "  the %s lagged %s%% of the time, by at most %s ms"
              .formatted(
                  lag.component().name().toLowerCase(Locale.ROOT),
                  formatNumber(100 * lag.laggingFraction(), 1),
                  formatNumber(lag.maxMillis(), 0)));
    }
    if (health.omittedRequestCount() > 0) {
      appendLine("  %s requests were omitted".formatted(formatCount(health.omittedRequestCount())));
    }
    appendLine("");
  }

  private void appendVerdict(Report report) {
    for (RuleResult result : report.rules()) {
      for (TaskExample example : result.examples()) {
        appendLine("Violation of %s by %s".formatted(result.promise(), example.message()));
      }
    }
    report.failures().forEach(failure -> appendLine("Failure: " + failure));
    text.append(report.passed() ? "PASSED " : "FAILED ").append(report.name()).append(": ");
    Figures figures = report.figures();
    if (figures == null) {
      appendLine("a run with a safety violation has no figures");
      return;
    }
    appendLine(
        "takeover %s s, call delay p99 %s ms, CPU per call %s us, %s calls/s"
            .formatted(
                formatNumber(figures.takeoverSeconds(), 2),
                formatNumber(figures.total().callDelay().p99Millis(), 0),
                formatNumber(figures.total().cpuMicrosPerCall(), 0),
                formatNumber(figures.total().callsPerSecond(), 0)));
  }

  private void appendLine(String line) {
    text.append(line).append('\n');
  }

  private static String formatLatency(Latency latency) {
    return latency.count() == 0
        ? "n/a"
        : formatNumber(latency.p50Millis(), 0) + "/" + formatNumber(latency.p99Millis(), 0);
  }
}
