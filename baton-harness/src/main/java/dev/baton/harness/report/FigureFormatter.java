package dev.baton.harness.report;

import static dev.baton.harness.report.TextTable.formatCount;
import static dev.baton.harness.report.TextTable.formatNumber;

import com.google.common.base.Joiner;
import com.google.common.collect.Iterables;
import dev.baton.harness.report.Figures.Exposure;
import dev.baton.harness.report.Figures.Latency;
import dev.baton.harness.report.Figures.Phase;
import dev.baton.harness.report.Figures.ProcessUsage;
import dev.baton.harness.report.Figures.Transition;
import java.util.List;

/** Formats the figures of a run for a terminal. */
record FigureFormatter(Figures figures, StringBuilder text) {
  void appendFigures() {
    appendProcesses();
    appendProviders();
    appendPhases();
    appendTransitions();
    appendExposedCallDelays();
    appendStalls();
    appendOtherFigures();
  }

  private void appendProcesses() {
    var table =
        new TextTable(
            "Process", "cores", "peak resident MiB", "growth %", "peak disk MiB", "growth %");
    for (ProcessUsage process : figures.processes()) {
      table.addRow(
          process.name(),
          formatNumber(process.meanCores(), 2),
          formatCount(process.peakResidentBytes() >> 20),
          formatNumber(process.residentGrowthPercent(), 0),
          formatCount(process.peakDiskBytes() >> 20),
          formatNumber(process.diskGrowthPercent(), 0));
    }
    table.appendTo(text);
  }

  private void appendProviders() {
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

  private void appendPhases() {
    var table =
        new TextTable(
            "Phase (p50/p99 ms, without takeovers)",
            "seconds",
            "calls/s",
            "call delay",
            "start",
            "read",
            "CPU us/call",
            "disk/payload");
    for (Phase phase : Iterables.concat(figures.phases(), List.of(figures.total()))) {
      table.addRow(
          phase.description(),
          formatNumber(phase.startSeconds(), 0) + "-" + formatNumber(phase.endSeconds(), 0),
          formatNumber(phase.callsPerSecond(), 0),
          formatLatency(phase.callDelay()),
          formatLatency(phase.startLatency()),
          formatLatency(phase.readLatency()),
          formatNumber(phase.cpuMicrosPerCall(), 0),
          formatNumber(phase.diskBytesPerPayloadByte(), 2));
    }
    table.appendTo(text);
  }

  private void appendTransitions() {
    var table =
        new TextTable(
            "Fault or heal",
            "at s",
            "takeover s",
            "peak delay ms",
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
      String peakDelay = formatNumber(transition.peakCallDelayMillis(), 0);
      List<Double> stallEnds = transition.stallEndSeconds();
      String stallCount = formatCount(stallEnds.size());
      String firstStallEnd =
          formatNumber(stallEnds.isEmpty() ? Double.NaN : stallEnds.getFirst(), 2);
      Exposure exposure = transition.exposure();
      if (exposure == null) {
        table.addRow(description, time, takeover, peakDelay, stallCount, firstStallEnd);
      } else {
        table.addRow(
            description,
            time,
            takeover,
            peakDelay,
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

  private void appendExposedCallDelays() {
    var table =
        new TextTable("Exposed call delay (p50/p99 ms)", "calls", "all", "with deduplication");
    for (Transition transition : figures.transitions()) {
      Exposure exposure = transition.exposure();
      if (exposure != null && exposure.callDelay().count() > 0) {
        table.addRow(
            transition.description(),
            formatCount(exposure.callDelay().count()),
            formatLatency(exposure.callDelay()),
            formatLatency(exposure.deduplicatedCallDelay()));
      }
    }
    table.appendTo(text);
  }

  private void appendStalls() {
    var table = new TextTable("Stall s", "peak overdue tasks", "calls sent by", "calls after");
    Joiner.MapJoiner joiner = Joiner.on(' ').withKeyValueSeparator('=');
    for (Figures.Stall stall : figures.stalls()) {
      table.addRow(
          formatNumber(stall.startSeconds(), 2) + "-" + formatNumber(stall.endSeconds(), 2),
          formatCount(stall.peakOverdueTaskCount()),
          joiner.join(stall.callCountsByRegion()),
          joiner.join(stall.callCountsByTrigger()));
    }
    table.appendTo(text);
  }

  private void appendOtherFigures() {
    Latency delay = figures.callDelayWithTakeovers();
    text.append(
        "Call delay with takeovers: p50/p99 %s ms, longest %s ms\n"
            .formatted(formatLatency(delay), formatNumber(delay.maxMillis(), 0)));
    text.append(
        "Starts acknowledged within 15 s: %s%%\n"
            .formatted(formatNumber(100 * figures.startFractionWithin15Seconds(), 3)));
    text.append("Stalls before any fault: " + figures.stallCountBeforeFaults()).append('\n');
    text.append(
        "Median takeover of the faults: %s s\n"
            .formatted(formatNumber(figures.medianTakeoverSeconds(), 2)));
    text.append(
        "Median peak call delay of the faults: %s ms\n"
            .formatted(formatNumber(figures.medianPeakCallDelayMillis(), 0)));
    if (figures.signalBurst() != null) {
      text.append(
          "Signal burst: %s tasks had reached a provider or were listed after %s s\n"
              .formatted(
                  formatCount(figures.signalBurst().taskCount()),
                  formatNumber(figures.signalBurst().recoverySeconds(), 2)));
    }
  }

  private static String formatLatency(Latency latency) {
    return latency.count() == 0
        ? "n/a"
        : formatNumber(latency.p50Millis(), 0) + "/" + formatNumber(latency.p99Millis(), 0);
  }
}
