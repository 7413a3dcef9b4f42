package dev.baton.harness.check;

import static dev.baton.harness.check.Times.BEFORE_RUN;
import static dev.baton.harness.check.Times.MILLISECOND;
import static dev.baton.harness.check.Times.NEVER;
import static dev.baton.harness.record.StatusSummary.containsStep;

import dev.baton.harness.check.CallHistory.Delivery;
import dev.baton.harness.record.Event;
import dev.baton.harness.record.Event.CallArrived;
import dev.baton.harness.record.Event.CallEnded;
import dev.baton.harness.record.Event.Ending;
import dev.baton.harness.record.Event.FinalStatusRead;
import dev.baton.harness.record.Event.ListingChanged;
import dev.baton.harness.record.Event.QueryAnswer;
import dev.baton.harness.record.Event.StatusQueried;
import dev.baton.harness.record.Event.StatusRead;
import dev.baton.harness.record.Event.TaskPlanned;
import dev.baton.harness.record.Event.WriteAttempted;
import dev.baton.harness.record.Event.WriteKind;
import dev.baton.harness.record.StatusSummary;
import dev.baton.harness.record.StepStatus;
import dev.baton.harness.workload.TaskPlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The events of one task in time order, and the times that follow from them. */
final class TaskHistory {
  final TaskPlanned planned;
  final TaskPlan plan;
  final List<Event> events;
  final List<CallHistory> calls = new ArrayList<>();
  final List<WriteAttempted> writes = new ArrayList<>();
  final List<StatusRead> reads = new ArrayList<>();

  /** When an acknowledgement, a read or a call first showed that the task was saved. */
  long savedNanos = NEVER;

  /** When the providers had delivered the outcomes of all calls. */
  long finishedNanos;

  @Nullable FinalStatusRead finalStatus;

  /** Before {@link #finishedNanos} if an unanswered decision may have settled a last call. */
  private long earliestFinishNanos;

  private final RunDescription run;
  private final CallHistory[] callsByStep;
  // By step index: when a signal or an operator's decision was first sent and first acknowledged.
  private final long[] writeSentNanos;
  private final long[] writeAcknowledgedNanos;

  TaskHistory(List<Event> events, RunDescription run) {
    events.sort(Comparator.comparingLong(Event::timeNanos));
    if (!(events.getFirst() instanceof TaskPlanned firstEvent)) {
      throw new IllegalStateException("Expected a task's plan before " + events.getFirst());
    }
    this.events = events;
    this.run = run;
    planned = firstEvent;
    plan = planned.plan();
    callsByStep = new CallHistory[plan.getStepCount()];
    writeSentNanos = new long[plan.getStepCount()];
    Arrays.fill(writeSentNanos, NEVER);
    writeAcknowledgedNanos = writeSentNanos.clone();
    for (int stepIndex = 0; stepIndex < plan.getStepCount(); stepIndex++) {
      if (plan.isCall(stepIndex)) {
        callsByStep[stepIndex] =
            new CallHistory(stepIndex, run.providers().get(plan.getProviderIndex(stepIndex)));
        calls.add(callsByStep[stepIndex]);
      }
    }
    events.forEach(this::addEvent);
    computeReadyTimes();
  }

  String getStepName(CallHistory call) {
    return plan.getStepName(call.stepIndex);
  }

  String getRegionName(int regionIndex) {
    return run.getRegionName(regionIndex);
  }

  long getSignalAcknowledgedNanos(int stepIndex) {
    return writeAcknowledgedNanos[stepIndex];
  }

  /** Returns the first call of the stage after that of {@code call}, or null after the last. */
  @Nullable CallHistory findSuccessor(CallHistory call) {
    return calls.stream().filter(next -> next.predecessors.contains(call)).findFirst().orElse(null);
  }

  boolean isAfterWarmUp(long timeNanos) {
    return timeNanos >= run.measurementStartNanos();
  }

  /** Returns when the final status was requested; later progress is not judged. */
  long getFinalReadNanos() {
    return finalStatus == null ? run.measurementEndNanos() : finalStatus.read().sentNanos();
  }

  @Nullable StepStatus findFinalStep(int stepIndex) {
    for (StepStatus step : finalStatus == null ? List.<StepStatus>of() : finalStatus.steps()) {
      if (step.stepIndex() == stepIndex) {
        return step;
      }
    }
    return null;
  }

  /** Returns whether the task can have finished and passed its retention by {@code timeNanos}. */
  boolean mayHaveExpired(long timeNanos) {
    return timeNanos >= earliestFinishNanos + run.retention().toNanos();
  }

  boolean isMeasured(long timeNanos) {
    return run.measurementStartNanos() <= timeNanos && timeNanos < run.measurementEndNanos();
  }

  String formatTime(long timeNanos) {
    return new EventFormatter(run, plan).formatTime(timeNanos);
  }

  TaskExample createExample(String message) {
    return new TaskExample(
        TaskPlan.formatTaskId(planned.taskIndex()) + ": " + message,
        new EventFormatter(run, plan).formatEvents(events));
  }

  private void addEvent(Event event) {
    switch (event) {
      case CallArrived arrival -> {
        callsByStep[arrival.stepIndex()].arrivals.add(arrival);
        savedNanos = Math.min(savedNanos, arrival.timeNanos());
      }
      case CallEnded ending -> {
        callsByStep[ending.stepIndex()].endings.add(ending);
        if (ending.ending() == Ending.OUTCOME_SENT) {
          addDelivery(ending.stepIndex(), ending.timeNanos(), ending.regionIndex());
        }
      }
      case StatusQueried query when query.answer() == QueryAnswer.COMPLETED ->
          addDelivery(query.stepIndex(), query.timeNanos(), query.regionIndex());
      case WriteAttempted write -> addWrite(write);
      case StatusRead read -> addRead(read);
      case FinalStatusRead status -> {
        finalStatus = status;
        addRead(status.read());
      }
      case ListingChanged change -> {
        CallHistory call = callsByStep[change.stepIndex()];
        call.listedNanos = Math.min(call.listedNanos, change.timeNanos());
        call.delistedNanos = change.listed() ? NEVER : change.timeNanos();
        if (change.listed()) {
          call.listingReason = change.reason();
        }
      }
      default -> {}
    }
  }

  private void addDelivery(int stepIndex, long timeNanos, int regionIndex) {
    callsByStep[stepIndex].deliveries.add(new Delivery(timeNanos, regionIndex));
  }

  private void addWrite(WriteAttempted write) {
    writes.add(write);
    int stepIndex = write.stepIndex();
    long acknowledgedNanos = write.code().isSuccess() ? write.timeNanos() : NEVER;
    if (write.kind() == WriteKind.START) {
      savedNanos = Math.min(savedNanos, acknowledgedNanos);
      return;
    }
    writeSentNanos[stepIndex] = Math.min(writeSentNanos[stepIndex], write.sentNanos());
    writeAcknowledgedNanos[stepIndex] =
        Math.min(writeAcknowledgedNanos[stepIndex], acknowledgedNanos);
    if (write.kind() == WriteKind.OPERATOR_DECISION && write.code().isSuccess()) {
      addDelivery(stepIndex, acknowledgedNanos, Event.UNKNOWN_REGION);
    } else if (write.kind() == WriteKind.OPERATOR_DECISION && write.code().isUnanswered()) {
      CallHistory call = callsByStep[stepIndex];
      call.unansweredDecisionNanos = Math.min(call.unansweredDecisionNanos, write.sentNanos());
    }
  }

  private void addRead(StatusRead read) {
    reads.add(read);
    StatusSummary summary = read.summary();
    if (summary.state() != StatusSummary.State.NOT_FOUND) {
      savedNanos = Math.min(savedNanos, read.timeNanos());
    }
    for (CallHistory call : calls) {
      if (containsStep(summary.completedMask(), call.stepIndex)) {
        call.knownSavedNanos = Math.min(call.knownSavedNanos, read.timeNanos());
      } else if (containsStep(summary.unresolvedMask(), call.stepIndex)) {
        call.listedNanos = Math.min(call.listedNanos, read.timeNanos());
      }
    }
  }

  private void computeReadyTimes() {
    List<CallHistory> predecessors = List.of();
    long readyNanos = savedNanos;
    long causeNanos = planned.timeNanos();
    long sleepNanos = 0;
    long signalNanos = BEFORE_RUN;
    earliestFinishNanos = savedNanos;
    for (int start = 0; start < plan.getStepCount(); start = plan.findStageEnd(start)) {
      switch (plan.getKind(start)) {
        case SLEEP -> sleepNanos = plan.getWaitMillis(start) * MILLISECOND;
        case SIGNAL -> {
          signalNanos = writeAcknowledgedNanos[start];
          readyNanos = Math.max(readyNanos, signalNanos);
          earliestFinishNanos = Math.max(earliestFinishNanos, writeAcknowledgedNanos[start]);
          causeNanos = Math.max(causeNanos, writeSentNanos[start]);
        }
        case CALL, PARALLEL_CALL -> {
          List<CallHistory> stage =
              Arrays.asList(callsByStep).subList(start, plan.findStageEnd(start));
          for (CallHistory call : stage) {
            call.predecessors = predecessors;
            call.sleepNanos = sleepNanos;
            call.signalNanos = signalNanos;
            call.readyNanos = readyNanos + sleepNanos;
            call.causeNanos = causeNanos;
            markPredecessorsSaved(call);
          }
          predecessors = stage;
          sleepNanos = 0;
          signalNanos = BEFORE_RUN;
          readyNanos = BEFORE_RUN;
          causeNanos = BEFORE_RUN;
          earliestFinishNanos = BEFORE_RUN;
          for (CallHistory call : stage) {
            long deliveryNanos = call.getFirstDeliveryNanos();
            readyNanos = Math.max(readyNanos, deliveryNanos);
            earliestFinishNanos =
                Math.max(
                    earliestFinishNanos, Math.min(deliveryNanos, call.unansweredDecisionNanos));
            causeNanos =
                Math.max(causeNanos, Math.min(deliveryNanos, writeSentNanos[call.stepIndex]));
          }
        }
      }
    }
    finishedNanos = readyNanos;
  }

  /** A sleep begins when the outcomes before it are saved, so a call dates them that far back. */
  private static void markPredecessorsSaved(CallHistory call) {
    if (!call.arrivals.isEmpty()) {
      for (CallHistory predecessor : call.predecessors) {
        predecessor.knownSavedNanos =
            Math.min(predecessor.knownSavedNanos, call.getFirstArrivalNanos() - call.sleepNanos);
      }
    }
  }
}
