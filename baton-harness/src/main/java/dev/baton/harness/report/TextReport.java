package dev.baton.harness.report;

import static dev.baton.harness.report.TextTable.formatCount;
import static dev.baton.harness.report.TextTable.formatNumber;

import dev.baton.harness.check.TaskExample;
import dev.baton.harness.check.ViolationGroup;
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
      new FigureFormatter(figures, output.text).appendFigures();
      output.appendPeriods(report.periods());
      if (!report.passed()) {
        output.appendExamples("The last overdue task of a stall is ", figures.lastTasksOfStalls());
      }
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

  private void appendPeriods(List<Period> periods) {
    var table =
        new TextTable(
            "Period (rates per second, with takeovers)",
            "seconds",
            "calls",
            "delay p50/p99 ms",
            "starts",
            "accepted",
            "reads",
            "attempts",
            "429 replies",
            "cores",
            "normal after s");
    for (Period period : periods) {
      table.addRow(
          period.description(),
          formatNumber(period.startSeconds(), 0) + "-" + formatNumber(period.endSeconds(), 0),
          formatNumber(period.callsPerSecond(), 0),
          formatNumber(period.callDelay().p50Millis(), 0)
              + "/"
              + formatNumber(period.callDelay().p99Millis(), 0),
          formatNumber(period.offeredStartsPerSecond(), 0),
          formatNumber(period.acceptedStartsPerSecond(), 0),
          formatNumber(period.answeredReadsPerSecond(), 0),
          formatNumber(period.repliesPerSecond(), 0),
          formatNumber(period.refusalsPerSecond(), 0),
          formatNumber(period.cores(), 2),
          formatNumber(period.recoverySeconds(), 1));
    }
    table.appendTo(text);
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
      appendExamples("Violation of %s by ".formatted(result.promise()), result.examples());
    }
    report.rules().forEach(this::appendViolationGroups);
    report.failures().forEach(failure -> appendLine("Failure: " + failure));
    text.append(report.passed() ? "PASSED " : "FAILED ").append(report.name()).append(": ");
    Figures figures = report.figures();
    if (figures == null) {
      appendLine("a run with a safety violation has no figures");
      return;
    }
    appendLine(
        "takeover %s s, call delay p99 %s ms, CPU per call %s us, %s calls/s, peak call delay %s ms"
            .formatted(
                formatNumber(figures.takeoverSeconds(), 2),
                formatNumber(figures.total().callDelay().p99Millis(), 0),
                formatNumber(figures.total().cpuMicrosPerCall(), 0),
                formatNumber(figures.total().callsPerSecond(), 0),
                formatNumber(figures.peakCallDelayMillis(), 0)));
  }

  private void appendExamples(String prefix, List<TaskExample> examples) {
    for (TaskExample example : examples) {
      appendLine(prefix + example.message());
      example.history().forEach(line -> appendLine("    " + line));
    }
  }

  private void appendViolationGroups(RuleResult result) {
    for (ViolationGroup group : result.violationGroups()) {
      text.append(
          "%s violations of %s: %s"
              .formatted(formatCount(group.count()), result.promise(), group.kind()));
      if (group.maxIdleSeconds() > 0) {
        text.append(
            ", for at most %s s; %s made a call after the final read"
                .formatted(
                    formatNumber(group.maxIdleSeconds(), 1), formatCount(group.resumedCount())));
      }
      appendLine("");
    }
  }

  private void appendLine(String line) {
    text.append(line).append('\n');
  }
}
