package dev.baton.harness.report;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.baton.harness.check.FaultImpact;
import dev.baton.harness.check.Findings;
import dev.baton.harness.check.Findings.Counter;
import dev.baton.harness.check.HistoryChecker;
import dev.baton.harness.check.Rule;
import dev.baton.harness.check.RunDescription;
import dev.baton.harness.check.TaskExample;
import dev.baton.harness.check.ViolationGroup;
import dev.baton.harness.record.CompositionRecord;
import dev.baton.harness.record.EventIndex;
import dev.baton.harness.record.Recording;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The verdict and figures of a run.
 *
 * @param figures null if a safety rule was violated
 * @param periods empty unless the run has figures, and an overload fault or overload limits
 */
public record Report(
    String name,
    boolean passed,
    List<String> failures,
    List<RuleResult> rules,
    Map<Counter, Integer> counts,
    HarnessHealth harness,
    @Nullable Figures figures,
    List<Period> periods) {

  /** How many observations a rule judged, and the first few that violated it. */
  public record RuleResult(
      String promise,
      Rule rule,
      int judgedCount,
      int violationCount,
      List<ViolationGroup> violationGroups,
      List<TaskExample> examples) {}

  /** Checks the records of a run. The load generator and the providers must have been closed. */
  public static Report create(RunDescription run, List<Recording> recordings) throws IOException {
    Report report = createWithFigures(run, recordings, EnumSet.allOf(Rule.class));
    boolean safe =
        report.rules.stream()
            .noneMatch(rule -> rule.rule().isSafetyRule() && rule.violationCount() > 0);
    return safe ? report : report.withoutFigures();
  }

  /** Reports on a system that Baton is compared with. It has figures even if it violates a rule. */
  public static Report createWithFigures(
      RunDescription run, List<Recording> recordings, Set<Rule> applicableRules)
      throws IOException {
    try (var index = new EventIndex(recordings)) {
      HistoryChecker.Result result = HistoryChecker.checkRun(run, index);
      boolean hasRestore =
          run.faults().stream().anyMatch(fault -> fault.impact() == FaultImpact.RESTORE);
      Set<Rule> rules =
          Sets.filter(applicableRules, rule -> hasRestore || rule != Rule.RESTORED_TASK_COMPLETES);
      CompositionRecord composition = CompositionRecord.readFile(recordings.getFirst().directory());
      if (composition == null) {
        return summarizeResult(run, result, Sets.filter(rules, rule -> !rule.needsComposition()));
      }
      result.checkComposition(composition);
      return summarizeResult(run, result, rules);
    }
  }

  private static Report summarizeResult(
      RunDescription run, HistoryChecker.Result result, Set<Rule> applicableRules) {
    Findings findings = result.findings();
    Figures figures = new FigureCalculator(run, result).computeFigures();
    List<Period> periods =
        run.expectations().overload() != null
                || run.faults().stream().anyMatch(fault -> fault.impact() == FaultImpact.OVERLOAD)
            ? new PeriodCalculator(run, result).computePeriods()
            : List.of();
    List<String> failures = Verdict.listFailures(run, result, figures, periods, applicableRules);
    List<RuleResult> rules =
        applicableRules.stream()
            .map(
                rule ->
                    new RuleResult(
                        rule.getPromise(),
                        rule,
                        findings.getJudgedCount(rule),
                        findings.getViolationCount(rule),
                        findings.getViolationGroups(rule),
                        findings.getExamples(rule)))
            .toList();
    return new Report(
        run.name(),
        failures.isEmpty(),
        failures,
        rules,
        Maps.toMap(EnumSet.allOf(Counter.class), findings::getCount),
        HarnessHealth.assessRun(run, result),
        figures,
        periods);
  }

  private Report withoutFigures() {
    return new Report(name, passed, failures, rules, counts, harness, null, List.of());
  }

  /** Returns the report. Its last line has the verdict and the main figures. */
  public String formatText() {
    return TextReport.formatReport(this);
  }

  public void writeJson(Path file) throws IOException {
    new ObjectMapper()
        .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .configure(EnumFeature.WRITE_ENUMS_TO_LOWERCASE, true)
        .writerWithDefaultPrettyPrinter()
        .writeValue(file.toFile(), this);
  }

  /** Writes an SVG chart, unless the run has no figures. */
  public void writeChart(Path file) throws IOException {
    if (figures != null) {
      Files.writeString(file, SvgChart.drawChart(name, figures));
    }
  }
}
