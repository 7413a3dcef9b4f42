package dev.baton.harness.check;

import dev.baton.harness.record.Component;
import dev.baton.harness.record.Event;
import dev.baton.harness.record.Event.CallArrived;
import dev.baton.harness.record.Event.CallEnded;
import dev.baton.harness.record.Event.Disposition;
import dev.baton.harness.record.Event.Ending;
import dev.baton.harness.record.Event.FinalStatusRead;
import dev.baton.harness.record.Event.ListingChanged;
import dev.baton.harness.record.Event.QueryAnswer;
import dev.baton.harness.record.Event.StatusQueried;
import dev.baton.harness.record.Event.StatusRead;
import dev.baton.harness.record.Event.TaskOrigin;
import dev.baton.harness.record.Event.TaskPlanned;
import dev.baton.harness.record.Event.WriteAttempted;
import dev.baton.harness.record.Event.WriteKind;
import dev.baton.harness.record.EventWriter;
import dev.baton.harness.record.Recording;
import dev.baton.harness.record.ReplyCode;
import dev.baton.harness.record.StatusSummary;
import dev.baton.harness.record.StepStatus;
import dev.baton.harness.report.Report;
import dev.baton.harness.workload.ProviderSettings;
import dev.baton.harness.workload.TaskPlan;
import dev.baton.harness.workload.TaskPlan.StepKind;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Writes the events of an invented run. Times are seconds since the start of its measurement. */
public final class HistoryBuilder {
  public static final int REGION_A = 0;
  public static final int REGION_B = 1;
  public static final int DEDUPLICATING_PROVIDER = 0;
  public static final int NON_DEDUPLICATING_PROVIDER = 3;
  public static final int PAYLOAD_BYTES = 2000;
  private static final double REQUEST_SECONDS = 0.1;
  private static final double DURATION_SECONDS = 40;
  private static final int WAIT_MILLIS = 3000;
  private static final List<ProviderSettings> PROVIDERS = ProviderSettings.createZimloProviders();

  private final List<Event> events = new ArrayList<>();
  private final List<FaultEvent> faults = new ArrayList<>();
  private final List<ResourceSample> resourceSamples = new ArrayList<>();
  private int taskCount;

  public static long toNanos(double seconds) {
    return 1000 * Times.SECOND + Math.round(seconds * Times.SECOND);
  }

  /** Returns a step with the key, and if it succeeded the result, that the provider recorded. */
  public static StepStatus createStep(int stepIndex, StepStatus.State state) {
    boolean succeeded = state == StepStatus.State.SUCCEEDED;
    return new StepStatus(
        stepIndex, state, succeeded ? 200 : 0, 100L + stepIndex, succeeded ? 900L + stepIndex : 0);
  }

  public void skipTaskIndexes(int count) {
    taskCount += count;
  }

  public void addEvent(Event event) {
    events.add(event);
  }

  public void addResourceSample(ResourceSample sample) {
    resourceSamples.add(sample);
  }

  /** Adds a task with one call, which region b sends. */
  public void runDelayedTask(double startSeconds, double arrivalSeconds) {
    startTask(startSeconds, StepKind.CALL)
        .setOwner(REGION_B, 2)
        .sendCall(0, arrivalSeconds, arrivalSeconds + 1)
        .readCompletedStatus(arrivalSeconds + 2);
  }

  public void addFault(FaultImpact impact, String region, double startSeconds, double healSeconds) {
    faults.add(
        new FaultEvent(
            "<fault> of " + region,
            impact,
            Set.of(region),
            null,
            toNanos(startSeconds),
            toNanos(startSeconds),
            toNanos(healSeconds)));
  }

  /** Plans a task whose waits last three seconds. */
  public Task planTask(double seconds, int providerIndex, StepKind... kinds) {
    var plan = new TaskPlan.Builder();
    for (StepKind kind : kinds) {
      plan.addStep(
          kind, kind == StepKind.SLEEP || kind == StepKind.SIGNAL ? WAIT_MILLIS : providerIndex);
    }
    events.add(new TaskPlanned(taskCount, toNanos(seconds), TaskOrigin.ARRIVAL, plan.build()));
    return new Task(taskCount++, providerIndex, kinds.length);
  }

  /** Plans a task at the deduplicating provider, whose start region b acknowledges. */
  public Task startTask(double seconds, StepKind... kinds) {
    return planTask(seconds, DEDUPLICATING_PROVIDER, kinds)
        .sendStart(seconds, REGION_B, ReplyCode.CREATED);
  }

  public Report createReport(Path directory, Expectations expectations) throws IOException {
    return Report.create(writeRun(directory, expectations), List.of(new Recording(directory, 0)));
  }

  public RunDescription writeRun(Path directory, Expectations expectations) throws IOException {
    new EventWriter(directory, Component.PROVIDERS).close();
    try (var writer = new EventWriter(directory, Component.CLIENTS)) {
      events.forEach(writer);
    }
    return new RunDescription(
        "test",
        List.of("a", "b", "c"),
        PROVIDERS,
        Duration.ofSeconds(20),
        toNanos(0),
        toNanos(DURATION_SECONDS),
        faults,
        resourceSamples,
        0,
        expectations);
  }

  List<Rule> findViolatedRules(Path directory) throws IOException {
    return createReport(directory, Expectations.NONE).rules().stream()
        .filter(result -> result.violationCount() > 0)
        .map(Report.RuleResult::rule)
        .toList();
  }

  /** Adds the events of one task. Calls and reads carry the owner that was set last. */
  public final class Task {
    private final int taskIndex;
    private final int providerIndex;
    private final int stepCount;
    private int ownerRegion = REGION_A;
    private long ownerEpoch = 1;

    private Task(int taskIndex, int providerIndex, int stepCount) {
      this.taskIndex = taskIndex;
      this.providerIndex = providerIndex;
      this.stepCount = stepCount;
    }

    public Task setOwner(int regionIndex, long epoch) {
      ownerRegion = regionIndex;
      ownerEpoch = epoch;
      return this;
    }

    public Task sendStart(double seconds, int regionIndex, ReplyCode code) {
      return sendWrite(WriteKind.START, 0, seconds, regionIndex, code);
    }

    public Task sendWrite(
        WriteKind kind, int stepIndex, double seconds, int regionIndex, ReplyCode code) {
      events.add(
          new WriteAttempted(
              taskIndex,
              stepIndex,
              kind,
              regionIndex,
              toNanos(seconds),
              toNanos(seconds + REQUEST_SECONDS),
              code));
      return this;
    }

    public Task sendCall(int stepIndex, double arrivalSeconds, double endSeconds) {
      return sendCall(
          stepIndex, arrivalSeconds, endSeconds, Disposition.APPLIED, Ending.OUTCOME_SENT);
    }

    public Task sendCall(
        int stepIndex,
        double arrivalSeconds,
        double endSeconds,
        Disposition disposition,
        Ending ending) {
      StepStatus step = createStep(stepIndex, StepStatus.State.SUCCEEDED);
      events.add(
          new CallArrived(
              taskIndex,
              stepIndex,
              toNanos(arrivalSeconds),
              ownerRegion,
              ownerEpoch,
              step.keyHash(),
              0,
              disposition,
              200,
              step.receipt(),
              PAYLOAD_BYTES));
      events.add(
          new CallEnded(
              taskIndex,
              stepIndex,
              toNanos(endSeconds),
              ownerRegion,
              toNanos(arrivalSeconds),
              ending));
      return this;
    }

    public Task queryOutcome(int stepIndex, double seconds) {
      events.add(
          new StatusQueried(
              taskIndex,
              stepIndex,
              toNanos(seconds),
              ownerRegion,
              providerIndex,
              QueryAnswer.COMPLETED));
      return this;
    }

    public Task listEffect(int stepIndex, double seconds) {
      events.add(
          new ListingChanged(taskIndex, stepIndex, toNanos(seconds), true, "gateway_unreachable"));
      return this;
    }

    public Task readStatus(double seconds, StatusSummary.State state, StepStatus... steps) {
      events.add(createRead(seconds, state, steps));
      return this;
    }

    public void readFinalStatus(double seconds, StatusSummary.State state, StepStatus... steps) {
      events.add(new FinalStatusRead(createRead(seconds, state, steps), List.of(steps)));
    }

    public void readCompletedStatus(double seconds) {
      readFinalStatus(
          seconds,
          StatusSummary.State.COMPLETED,
          IntStream.range(0, stepCount)
              .mapToObj(stepIndex -> createStep(stepIndex, StepStatus.State.SUCCEEDED))
              .toArray(StepStatus[]::new));
    }

    private StatusRead createRead(double seconds, StatusSummary.State state, StepStatus... steps) {
      return new StatusRead(
          taskIndex,
          REGION_B,
          toNanos(seconds),
          toNanos(seconds),
          toNanos(seconds + REQUEST_SECONDS),
          StatusSummary.summarizeSteps(state, ownerEpoch, List.of(steps)));
    }
  }
}
