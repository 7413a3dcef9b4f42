package dev.baton.harness.report;

import static dev.baton.harness.report.TextTable.formatNumber;

import dev.baton.harness.check.Expectations;
import dev.baton.harness.check.Expectations.OverloadLimits;
import dev.baton.harness.check.Expectations.ResourceLimits;
import dev.baton.harness.check.FaultEvent;
import dev.baton.harness.check.FaultImpact;
import dev.baton.harness.check.Findings;
import dev.baton.harness.check.Findings.Counter;
import dev.baton.harness.check.HistoryChecker;
import dev.baton.harness.check.ResourceSample.Role;
import dev.baton.harness.check.Rule;
import dev.baton.harness.check.RunDescription;
import dev.baton.harness.client.TaskClient;
import dev.baton.harness.report.Figures.ProcessUsage;
import dev.baton.harness.report.Figures.Transition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Lists why a run has failed: a violated rule, a test of nothing, or a missed expectation. */
final class Verdict {
  private final RunDescription run;
  private final HistoryChecker.Result result;
  private final Findings findings;
  private final Expectations expectations;
  private final List<String> failures = new ArrayList<>();

  private Verdict(RunDescription run, HistoryChecker.Result result) {
    this.run = run;
    this.result = result;
    this.findings = result.findings();
    this.expectations = run.expectations();
  }

  static List<String> listFailures(
      RunDescription run,
      HistoryChecker.Result result,
      Figures figures,
      List<Period> periods,
      Set<Rule> rules) {
    var verdict = new Verdict(run, result);
    verdict.checkRules(rules);
    verdict.checkCoverage();
    run.faults().forEach(verdict::checkFaultCoverage);
    figures.transitions().forEach(verdict::checkTransition);
    verdict.checkWholeRun(figures);
    figures.providers().forEach(verdict::checkProvider);
    ResourceLimits limits = run.expectations().resources();
    if (limits != null) {
      verdict.checkResources(figures, limits);
    }
    OverloadLimits overloadLimits = run.expectations().overload();
    if (overloadLimits != null) {
      periods.forEach(period -> verdict.checkPeriod(period, overloadLimits));
    }
    return List.copyOf(verdict.failures);
  }

  private void checkRules(Set<Rule> rules) {
    for (Rule rule : rules) {
      int count = findings.getViolationCount(rule);
      requireThat(
          count == 0,
          "%s: %s violations of \"%s\"".formatted(rule.getPromise(), count, rule.getStatement()));
      requireThat(
          !rule.needsComposition() || findings.getJudgedCount(rule) > 0,
          "The composition never tested \"%s\"".formatted(rule.getStatement()));
    }
    int unexpectedCount = findings.getCount(Counter.UNEXPECTED_REPLIES);
    requireThat(
        unexpectedCount == 0,
        unexpectedCount + " valid requests got a reply that the interface does not permit");
  }

  private void checkCoverage() {
    int unjudgedCount = findings.getCount(Counter.UNJUDGED_TASKS);
    requireThat(
        unjudgedCount == 0, "The final status of " + unjudgedCount + " tasks was not read in time");
    requireThat(findings.getJudgedCount(Rule.CORRECT_OUTCOME) > 0, "No call was completed");
    requireThat(
        !expectations.staleWorkRefused()
            || run.staleRefusalCount() + findings.getCount(Counter.MINORITY_WITHHELD_CALLS) > 0,
        "No stale commit or call was refused");
    requireThat(
        !expectations.overloadRefused() || findings.getCount(Counter.OVERLOAD_REFUSALS) > 0,
        "No write was refused with 429");
  }

  private void checkFaultCoverage(FaultEvent fault) {
    requireThat(
        fault.impact() != FaultImpact.RESTORE
            || findings.getCount(Counter.RESTORED_TASKS_WITH_LOST_CALLS) > 0,
        "No task of the backup sent a call between the backup and the restore");
    if (fault.impact() == FaultImpact.PROVIDER_FAULT) {
      requireThat(
          result.measurements().getEffects(fault).affectedRequestCount() > 0,
          fault.description() + " affected no request");
    }
    long durationNanos =
        Math.min(fault.healNanos(), run.measurementEndNanos()) - fault.injectedNanos();
    if (fault.impact() == FaultImpact.ISOLATION
        && durationNanos > 2 * TaskClient.REQUEST_TIMEOUT.toNanos()) {
      requireThat(
          findings.getCount(Counter.MINORITY_REFUSED_WRITES) > 0,
          "No write was refused during " + fault.description());
    }
  }

  private void checkTransition(Transition transition) {
    if (transition.quorumLost()) {
      return;
    }
    String subject = " after " + transition.description();
    requireAtMost(
        "The peak call delay" + subject,
        transition.peakCallDelayMillis() / 1000,
        transition.exposure() == null
            ? expectations.maxHealPeakCallDelay()
            : expectations.maxPeakCallDelay());
    if (transition.exposure() == null) {
      requireAtMost(
          "The takeover" + subject, transition.takeoverSeconds(), expectations.maxHealTakeover());
    } else {
      requireAtMost(
          "The takeover" + subject, transition.takeoverSeconds(), expectations.maxTakeover());
      requireAtMost(
          "The resolution" + subject,
          transition.exposure().resolutionSeconds(),
          expectations.maxResolution());
    }
  }

  private void checkWholeRun(Figures figures) {
    double callsPerSecond = figures.total().callsPerSecond();
    requireThat(
        callsPerSecond >= expectations.minCallsPerSecond(),
        "The providers completed %s calls/s, expected at least %s"
            .formatted(
                formatNumber(callsPerSecond, 0),
                formatNumber(expectations.minCallsPerSecond(), 0)));
    requireAtMost(
        "The median takeover", figures.medianTakeoverSeconds(), expectations.maxMedianTakeover());
    requireAtMost(
        "The median peak call delay",
        figures.medianPeakCallDelayMillis() / 1000,
        expectations.maxMedianPeakCallDelay());
    Integer maxStallCount = expectations.maxStalls();
    requireThat(
        maxStallCount == null || figures.stalls().size() <= maxStallCount,
        "The run has %s stalls, expected at most %s"
            .formatted(figures.stalls().size(), maxStallCount));
    int staleCount = findings.getCount(Counter.DELAYED_STALE_CALLS);
    Integer maxStaleCount = expectations.maxDelayedStaleCalls();
    requireThat(
        maxStaleCount == null || staleCount <= maxStaleCount,
        "%s delayed calls had a superseded epoch, expected at most %s"
            .formatted(staleCount, maxStaleCount));
    int movedCount = findings.getCount(Counter.TASKS_WITH_NEW_OWNER);
    requireThat(
        !expectations.ownersUnchanged() || movedCount == 0,
        movedCount + " tasks changed their owner");
    Figures.SignalBurst burst = figures.signalBurst();
    if (burst != null) {
      requireThat(burst.taskCount() > 0, "The signal burst found no waiting task");
      requireAtMost(
          "The signal burst's recovery", burst.recoverySeconds(), expectations.maxSignalBurst());
    }
  }

  private void checkProvider(Figures.Provider provider) {
    requireThat(
        !expectations.queryCapRespected() || provider.queriesOverCapCount() == 0,
        "%s status queries exceeded the cap of %s"
            .formatted(provider.queriesOverCapCount(), provider.name()));
    if (run.faults().stream().noneMatch(fault -> provider.name().equals(fault.provider()))) {
      requireAtMost(
          "The call delay p99 of " + provider.name(),
          provider.callDelay().p99Millis() / 1000,
          expectations.maxCallDelayP99());
      requireAtMost(
          "The call delay p50 of " + provider.name(),
          provider.callDelay().p50Millis() / 1000,
          expectations.maxCallDelayP50());
    }
  }

  private void checkPeriod(Period period, OverloadLimits limits) {
    String subject =
        " from %s s (%s)".formatted(formatNumber(period.startSeconds(), 0), period.description());
    double minCallsPerSecond =
        Math.max(
            limits.minCallsPerSecond(), period.hasOverload() ? limits.minSurgeCallsPerSecond() : 0);
    requireThat(
        period.hasProviderFault() || period.callsPerSecond() >= minCallsPerSecond,
        "The providers completed %s calls/s%s, expected at least %s"
            .formatted(
                formatNumber(period.callsPerSecond(), 0),
                subject,
                formatNumber(minCallsPerSecond, 0)));
    requireThat(
        !limits.surgeRefused() || !period.hasOverload() || period.refusalsPerSecond() > 0,
        "No request was refused with 429" + subject);
    if (period.callDelay().count() > 0) {
      requireAtMost(
          "The call delay p99" + subject,
          period.callDelay().p99Millis() / 1000,
          limits.maxCallDelayP99());
    }
    if (period.followsHeal() && !period.hasOverload()) {
      requireAtMost("The recovery" + subject, period.recoverySeconds(), limits.maxRecovery());
    }
  }

  private void checkResources(Figures figures, ResourceLimits limits) {
    requireAtMost(
        "The CPU per call", figures.total().cpuMicrosPerCall(), limits.maxCpuMicrosPerCall(), "us");
    requireAtMost(
        "The disk write volume per payload byte",
        figures.total().diskBytesPerPayloadByte(),
        limits.maxDiskBytesPerPayloadByte(),
        "bytes");
    requireAtMost(
        "A server's CPU use",
        findServerMaximum(figures, ProcessUsage::meanCores),
        limits.maxCores(),
        "cores");
    requireAtMost(
        "A server's resident memory",
        findServerMaximum(figures, ProcessUsage::peakResidentBytes) / (1 << 20),
        limits.maxResidentMib(),
        "MiB");
    requireAtMost(
        "A server's memory growth",
        findServerMaximum(figures, ProcessUsage::residentGrowthPercent),
        limits.maxResidentGrowthPercent(),
        "%");
    requireAtMost(
        "A server's disk growth",
        findServerMaximum(figures, ProcessUsage::diskGrowthPercent),
        limits.maxDiskGrowthPercent(),
        "%");
  }

  /** Skips servers that were down. Without any other, the result is NaN, which meets no limit. */
  private static double findServerMaximum(Figures figures, ToDoubleFunction<ProcessUsage> figure) {
    return figures.processes().stream()
        .filter(process -> process.role() == Role.SERVER)
        .mapToDouble(figure)
        .filter(value -> !Double.isNaN(value))
        .max()
        .orElse(Double.NaN);
  }

  private void requireAtMost(String subject, double seconds, @Nullable Duration limit) {
    if (limit != null) {
      requireAtMost(subject, seconds, limit.toNanos() / 1e9, "s");
    }
  }

  private void requireAtMost(String subject, double value, @Nullable Double limit, String unit) {
    if (limit != null) {
      requireThat(
          value <= limit,
          "%s is %s %s, expected at most %s %s"
              .formatted(subject, formatNumber(value, 2), unit, formatNumber(limit, 2), unit));
    }
  }

  private void requireThat(boolean condition, String failure) {
    if (!condition) {
      failures.add(failure);
    }
  }
}
