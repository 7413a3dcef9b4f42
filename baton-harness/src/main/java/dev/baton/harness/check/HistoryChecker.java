package dev.baton.harness.check;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.baton.harness.record.Component;
import dev.baton.harness.record.CompositionRecord;
import dev.baton.harness.record.Event;
import dev.baton.harness.record.Event.HarnessLagged;
import dev.baton.harness.record.EventIndex;
import dev.baton.harness.record.LagMonitor;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Judges and measures every task of a run. Tasks are independent, so they are checked in parallel.
 */
public final class HistoryChecker {
  /**
   * The result of a check.
   *
   * @param runEvents the events that concern no task
   * @param quorumLosses the periods in which the faults left no majority
   * @param overdueCallDescriber reads from the event index, which must still be open
   */
  public record Result(
      Findings findings,
      Measurements measurements,
      List<Event> runEvents,
      RangeSet<Long> quorumLosses,
      Function<OverdueCall, TaskExample> overdueCallDescriber) {
    public <T extends Event> Stream<T> streamRunEvents(Class<T> type) {
      return runEvents.stream().filter(type::isInstance).map(type::cast);
    }

    public void checkComposition(CompositionRecord record) {
      CompositionCheck.checkRecord(record, runEvents, findings);
    }

    private void addAll(Result other) {
      findings.addAll(other.findings);
      measurements.addAll(other.measurements);
    }
  }

  private final RunDescription run;
  private final EventIndex index;
  private final List<Event> runEvents;
  private final FaultTimeline timeline;
  private final List<TaskCheck> checks;
  private final TaskMeasurer measurer;
  private final @Nullable RestoreRules restoreRules;

  private HistoryChecker(RunDescription run, EventIndex index) {
    this.run = run;
    this.index = index;
    runEvents = index.readEvents(Event.NO_TASK);
    timeline = new FaultTimeline(run);
    restoreRules = RestoreRules.findRules(run);
    var exposureRules = new ExposureRules(timeline);
    checks =
        List.of(
            new DurabilityCheck(),
            new DuplicateCheck(),
            new FencingCheck(timeline, findProviderStalls(runEvents)),
            new MonotonicReadCheck(),
            new MinorityCheck(timeline),
            new RecoveryCheck(timeline, exposureRules));
    measurer = new TaskMeasurer(run, timeline, exposureRules);
  }

  public static Result checkRun(RunDescription run, EventIndex index) {
    return new HistoryChecker(run, index).checkAllTasks();
  }

  private Result checkAllTasks() {
    RangeSet<Long> quorumLosses = timeline.findQuorumLosses();
    Result result =
        IntStream.range(0, index.getTaskCount())
            .parallel()
            .collect(
                () ->
                    new Result(
                        new Findings(),
                        new Measurements(run),
                        runEvents,
                        quorumLosses,
                        this::describeOverdueCall),
                this::checkTask,
                Result::addAll);
    TaskMeasurer.measureEvents(runEvents, result.measurements());
    return result;
  }

  private void checkTask(Result result, int taskIndex) {
    List<Event> events = index.readEvents(taskIndex);
    if (events.isEmpty()) {
      return; // The load generator of this index started fewer tasks than another.
    }
    var task =
        new TaskHistory(restoreRules == null ? events : restoreRules.adjustEvents(events), run);
    if (restoreRules != null && !restoreRules.checkTask(task, result.findings())) {
      return;
    }
    checks.forEach(check -> check.checkTask(task, result.findings()));
    measurer.measureTask(task, result.measurements());
  }

  private TaskExample describeOverdueCall(OverdueCall call) {
    var task = new TaskHistory(index.readEvents(call.id().taskIndex()), run);
    return task.createExample(
        "%s was overdue from %s until %s"
            .formatted(
                task.plan.getStepName(call.id().stepIndex()),
                task.formatTime(call.startNanos()),
                task.formatTime(call.endNanos())));
  }

  /** Extends each stall by its own length, in which the process works off the waiting requests. */
  private static RangeSet<Long> findProviderStalls(List<Event> runEvents) {
    RangeSet<Long> stalls = TreeRangeSet.create();
    for (Event event : runEvents) {
      if (event instanceof HarnessLagged lag && lag.component() == Component.PROVIDERS) {
        long stallNanos = lag.lagNanos() + LagMonitor.INTERVAL.toNanos();
        stalls.add(Range.closed(lag.timeNanos() - stallNanos, lag.timeNanos() + stallNanos));
      }
    }
    return ImmutableRangeSet.copyOf(stalls);
  }
}
