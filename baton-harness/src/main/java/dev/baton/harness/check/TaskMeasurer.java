package dev.baton.harness.check;

import dev.baton.harness.workload.TaskPlan;
import static dev.baton.harness.check.Times.BEFORE_RUN;
import static dev.baton.harness.check.Times.NEVER;
import static dev.baton.harness.check.Times.hasHappened;

import dev.baton.harness.check.Measurements.ProviderMeasurements;
import dev.baton.harness.record.Event;
import dev.baton.harness.record.Event.CallArrived;
import dev.baton.harness.record.Event.QueryAnswer;
import dev.baton.harness.record.Event.StatusQueried;
import dev.baton.harness.record.Event.StatusRead;
import dev.baton.harness.record.Event.TaskOrigin;
import dev.baton.harness.record.Event.WriteAttempted;
import dev.baton.harness.record.Event.WriteKind;
import dev.baton.harness.workload.CallId;
import java.util.List;

/** Adds one task's latencies, overdue periods and exposed calls to the measurements. */
record TaskMeasurer(RunDescription run, FaultTimeline timeline, ExposureRules exposureRules) {
  private static final long OVERDUE_AFTER_NANOS = Times.SECOND;

  static void measureEvents(List<Event> events, Measurements measurements) {
    for (Event event : events) {
      if (event instanceof StatusRead read) {
        measurements.readLatencies.addSample(read.scheduledNanos(), read.timeNanos());
      } else if (event instanceof StatusQueried query) {
        ProviderMeasurements provider = measurements.providers.get(query.providerIndex());
        TimeSeries queries =
            query.answer() == QueryAnswer.OVER_CAP
                ? provider.queriesOverCap()
                : provider.answeredQueries();
        queries.addChange(query.timeNanos(), 1);
      }
    }
  }

  void measureTask(TaskHistory task, Measurements measurements) {
    measureEvents(task.events, measurements);
    measureWrites(task, measurements);
    // An unfinished task stays live after its final read, so the final reads lower no threshold.
    measurements.liveTasks.addInterval(task.savedNanos, task.finishedNanos);
    long overdueUntilNanos = BEFORE_RUN;
    for (CallHistory call : task.calls) {
      ProviderMeasurements provider =
          measurements.providers.get(task.plan.getProviderIndex(call.stepIndex));
      for (CallArrived application : call.findApplications()) {
        provider.appliedCalls().addChange(call.findEndNanos(application), 1);
        measurements.payloadBytes.accept(application.payloadBytes());
      }
      long sentNanos = findSentNanos(task, call);
      boolean countsTowardResolution = measureFaultEffects(task, call, measurements);
      if (countsTowardResolution
          || !hasHappened(call.readyNanos)
          || (call.arrivals.isEmpty() && sentNanos < call.readyNanos)) {
        continue;
      }
      provider.callDelays().addSample(call.readyNanos, sentNanos);
      // Holding back the calls of a failed provider is correct, so they are never overdue.
      if (timeline.findProviderOutageEnd(call.provider, sentNanos) >= call.readyNanos) {
        continue;
      }
      var origin =
          new Measurements.CallOrigin(
              call.arrivals.isEmpty()
                  ? Event.UNKNOWN_REGION
                  : call.arrivals.getFirst().regionIndex(),
              OverdueCall.Trigger.findTrigger(task.plan, call.stepIndex));
      if (sentNanos - call.readyNanos > 250_000_000) dev.baton.protocol.StageTrace.record("C " + call.readyNanos / 100_000 + " " + sentNanos / 100_000 + " " + origin.regionIndex() + origin.trigger(), TaskPlan.formatTaskId(task.planned.taskIndex()));
      measurements.addTakeoverCallDelay(origin, call.readyNanos, sentNanos);
      if (sentNanos - call.readyNanos > OVERDUE_AFTER_NANOS) {
        // A task with several overdue parallel calls counts once.
        measurements.overdueTasks.addInterval(
            Math.max(overdueUntilNanos, call.readyNanos + OVERDUE_AFTER_NANOS), sentNanos);
        overdueUntilNanos = Math.max(overdueUntilNanos, sentNanos);
        recordOverdueCall(task, call, origin, sentNanos, measurements);
      }
    }
  }

  private static void recordOverdueCall(
      TaskHistory task,
      CallHistory call,
      Measurements.CallOrigin origin,
      long sentNanos,
      Measurements measurements) {
    measurements.overdueCalls.add(
        new OverdueCall(
            new CallId(task.planned.taskIndex(), call.stepIndex),
            call.readyNanos + OVERDUE_AFTER_NANOS,
            sentNanos,
            origin.regionIndex(),
            origin.trigger()));
    if (task.isMeasured(call.readyNanos)) {
      long delayNanos = sentNanos - call.readyNanos;
      measurements.addDelayedTask(
          sentNanos,
          delayNanos,
          () ->
              task.createExample(
                  "%s was delayed by %s ms, until %s"
                      .formatted(
                          task.getStepName(call),
                          delayNanos / Times.MILLISECOND,
                          task.formatTime(sentNanos))));
    }
  }

  /** The delay of a call that never arrived ends with an operator's decision or the final read. */
  private static long findSentNanos(TaskHistory task, CallHistory call) {
    return call.arrivals.isEmpty()
        ? Math.min(task.getFinalReadNanos(), call.getFirstDeliveryNanos())
        : call.getFirstArrivalNanos();
  }

  /** Returns whether the call counts toward the resolution time of a fault. */
  private boolean measureFaultEffects(
      TaskHistory task, CallHistory call, Measurements measurements) {
    boolean countsTowardResolution = false;
    for (FaultEvent fault : run.faults()) {
      if (exposureRules.isExposed(call, fault)) {
        measureResolution(call, fault, measurements);
        measureExposedCallDelay(task, call, fault, measurements);
        countsTowardResolution = true;
      }
      countsTowardResolution |= measureSuccessor(call, fault, measurements);
      countAffectedRequests(call, fault, measurements);
    }
    return countsTowardResolution;
  }

  private static void measureWrites(TaskHistory task, Measurements measurements) {
    long acknowledgedNanos = NEVER;
    boolean inBurst = false;
    for (WriteAttempted write : task.writes) {
      inBurst |= write.kind() == WriteKind.BURST_SIGNAL;
      if (write.kind() == WriteKind.START && write.code().isSuccess()) {
        acknowledgedNanos = Math.min(acknowledgedNanos, write.timeNanos());
      }
    }
    if (task.planned.origin() == TaskOrigin.ARRIVAL) {
      measurements.startLatencies.addSample(task.planned.timeNanos(), acknowledgedNanos);
    }
    if (inBurst) {
      CallHistory call = task.calls.getLast();
      measurements.burstRecoveryNanos.accept(
          Math.min(call.getFirstArrivalNanos(), call.listedNanos));
    }
  }

  private void measureResolution(CallHistory call, FaultEvent fault, Measurements measurements) {
    long resolvedNanos = exposureRules.findResolutionNanos(call, fault);
    int operatorCount = ExposureRules.needsOperator(call) ? 1 : 0;
    measurements.addEffects(
        fault,
        hasHappened(resolvedNanos)
            ? new FaultEffects(1 - operatorCount, operatorCount, 0, resolvedNanos, 0)
            : new FaultEffects(0, 0, 1, BEFORE_RUN, 0));
  }

  /** Adds no sample for a task's last calls, or if the next call has to wait for an operator. */
  private void measureExposedCallDelay(
      TaskHistory task, CallHistory exposed, FaultEvent fault, Measurements measurements) {
    CallHistory delayed = exposed;
    long readyNanos = exposed.readyNanos;
    if (exposed.arrivals.stream()
        .anyMatch(arrival -> timeline.affectsRegion(fault, arrival.regionIndex()))) {
      delayed = task.findSuccessor(exposed);
      if (delayed == null || delayed.predecessors.stream().anyMatch(ExposureRules::needsOperator)) {
        return;
      }
      long causeNanos =
          delayed.predecessors.stream()
              .mapToLong(CallHistory::findFinishNanos)
              .reduce(Math.max(fault.startNanos(), delayed.signalNanos), Math::max);
      readyNanos = causeNanos + delayed.sleepNanos;
    }
    long sentNanos = findSentNanos(task, delayed);
    boolean waitsForOperator =
        ExposureRules.needsOperator(exposed)
            || (ExposureRules.needsOperator(delayed) && sentNanos > delayed.listedNanos);
    if (!waitsForOperator
        && hasHappened(readyNanos)
        && (!delayed.arrivals.isEmpty() || sentNanos >= readyNanos)) {
      measurements.addExposedCallDelay(
          fault, exposed.provider.deduplicates(), readyNanos, sentNanos);
    }
  }

  /** Returns whether the call had to wait for the resolution of an exposed predecessor. */
  private boolean measureSuccessor(CallHistory call, FaultEvent fault, Measurements measurements) {
    boolean waited = false;
    boolean waitedForOperator = false;
    for (CallHistory predecessor : call.predecessors) {
      if (exposureRules.isExposed(predecessor, fault)) {
        long resolvedNanos =
            Math.max(exposureRules.findResolutionNanos(predecessor, fault), fault.injectedNanos());
        // A call whose signal, or other predecessor, came after the resolution did not wait for it.
        waited |= call.causeNanos <= resolvedNanos || ExposureRules.needsOperator(predecessor);
      }
      waitedForOperator |= ExposureRules.needsOperator(predecessor);
    }
    if (waited && !waitedForOperator && !call.arrivals.isEmpty()) {
      measurements.addEffects(
          fault, new FaultEffects(0, 0, 0, call.getFirstArrivalNanos() - call.sleepNanos, 0));
    }
    return waited;
  }

  private static void countAffectedRequests(
      CallHistory call, FaultEvent fault, Measurements measurements) {
    if (call.provider.name().equals(fault.provider())) {
      for (CallArrived arrival : call.arrivals) {
        if (fault.injectedNanos() < arrival.timeNanos()
            && arrival.timeNanos() < fault.healNanos()) {
          measurements.addEffects(fault, new FaultEffects(0, 0, 0, BEFORE_RUN, 1));
        }
      }
    }
  }
}
