package dev.baton.benchmarks.restate.adapter;

import dev.baton.harness.check.Rule;
import dev.baton.harness.check.RunDescription;
import dev.baton.harness.cluster.ClusterLayout;
import dev.baton.harness.cluster.SystemUnderTest;
import dev.baton.harness.record.Recording;
import dev.baton.harness.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;

/** Makes Restate the system under test when it is on the harness's class path. */
public final class RestateFactory implements SystemUnderTest.Factory {
  private static final EnumSet<Rule> INAPPLICABLE_RULES =
      EnumSet.of(
          // Restate shows no owner epoch and lists no unresolved effects.
          Rule.CURRENT_EPOCH,
          Rule.ONLY_EXPOSED_LISTED,
          // These need the steps of an unfinished task, which its status does not have.
          Rule.CALL_KEPT,
          Rule.SIGNAL_KEPT,
          Rule.TASK_PROGRESSES);

  @Override
  public SystemUnderTest createSystem(ClusterLayout layout) throws IOException {
    return new RestateSystem(layout, Path.of(System.getenv("BENCHMARK_RESTATE_DIRECTORY")));
  }

  @Override
  public Report createReport(RunDescription run, List<Recording> recordings) throws IOException {
    for (Rule rule : INAPPLICABLE_RULES) {
      System.out.printf(
          "Not applicable to Restate: %s %s%n", rule.getPromise(), rule.getStatement());
    }
    return Report.createWithFigures(run, recordings, EnumSet.complementOf(INAPPLICABLE_RULES));
  }
}
