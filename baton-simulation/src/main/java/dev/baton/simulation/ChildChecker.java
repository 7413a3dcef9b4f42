package dev.baton.simulation;

import static dev.baton.protocol.Outcome.OUTCOME_NOT_APPLIED;
import static dev.baton.protocol.Outcome.OUTCOME_SUCCEEDED;
import static dev.baton.protocol.StepKind.STEP_KIND_CHILD;
import static dev.baton.protocol.StepKind.STEP_KIND_SEND_SIGNAL;
import static dev.baton.protocol.TaskState.TASK_STATE_CANCELLED;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.baton.core.state.Task;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.ParentLink;
import dev.baton.protocol.StateChanged;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.TaskSnapshot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Compares the steps that reach other tasks with those tasks. */
final class ChildChecker {
  private final SetMultimap<String, String> childIdsByParentId = LinkedHashMultimap.create();
  private final CommittedLog log;
  private int compensatedChildCount;

  ChildChecker(CommittedLog log) {
    this.log = log;
  }

  List<String> listChildIds() {
    return List.copyOf(childIdsByParentId.values());
  }

  /** Counts the children that a parent has compensated after their completion. */
  int getCompensatedChildCount() {
    return compensatedChildCount;
  }

  void recordStart(Task task) {
    ParentLink parent = task.findParent();
    Invariant.SINGLE_CHILD.check(
        parent == null || childIdsByParentId.put(parent.getTaskId(), task.getId()),
        "task=%s started twice",
        task.getId());
  }

  void checkStateChange(Task task) {
    if (task.getProgress().getState() == TASK_STATE_CANCELLED) {
      for (String childId : childIdsByParentId.get(task.getId())) {
        Task child = log.getState().getTasks().findLiveTask(childId);
        Invariant.CHILDREN_END_FIRST.check(
            child == null || (child.isFinished() && !child.isRetainedByParent()),
            "task=%s ended before child=%s",
            task.getId(),
            childId);
      }
    }
  }

  void checkHistory(String taskId) {
    List<HistoryEvent> events = log.readTask(taskId).getEventsList();
    boolean isTerminated = events.stream().anyMatch(Clients::isTermination);
    List<StepDefinition> steps = new ArrayList<>();
    for (HistoryEvent event : events) {
      if (event.hasStepScheduled()) {
        steps.add(event.getStepScheduled().getDefinition());
      } else if (event.hasStepCompleted()) {
        StepDefinition step = steps.get(event.getStepCompleted().getStepIndex());
        StepResult result = event.getStepCompleted().getResult();
        if (isTerminated && result.getOutcome() == OUTCOME_NOT_APPLIED) {
          continue; // The termination has not waited for the other task.
        }
        if (step.getKind() == STEP_KIND_CHILD) {
          checkChild(taskId, step, result);
        } else if (step.getKind() == STEP_KIND_SEND_SIGNAL) {
          checkSignal(step, result);
        }
      }
    }
  }

  private void checkChild(String taskId, StepDefinition step, StepResult result) {
    TaskSnapshot child = log.readTask(step.getTargetTaskId());
    List<StateChanged> endings =
        child.getEventsList().stream()
            .map(HistoryEvent::getStateChanged)
            .filter(change -> Task.isFinalState(change.getState()))
            .toList();
    boolean isTrue =
        result.hasChild()
            ? childIdsByParentId.containsEntry(taskId, step.getTargetTaskId())
                && endings.size() > (step.hasChild() ? 0 : 1)
                && endings.get(step.hasChild() ? 0 : 1).getState() == result.getChild().getState()
            : !child.hasSummary() || log.isDeleted(step.getTargetTaskId());
    Invariant.SINGLE_CHILD.check(
        isTrue, "step=%s has result=%s, but its child is %s", step, result, child);
    compensatedChildCount += step.hasChild() ? 0 : 1;
  }

  private void checkSignal(StepDefinition step, StepResult result) {
    List<String> names =
        log.readTask(step.getTargetTaskId()).getEventsList().stream()
            .map(event -> event.getSignalReceived().getName())
            .toList();
    int count = Collections.frequency(names, step.getSignalName());
    // A deleted task refuses the repetition of a signal that it has saved.
    boolean isTrue =
        result.getOutcome() == OUTCOME_SUCCEEDED
            ? count == 1
            : count == 0 || log.isDeleted(step.getTargetTaskId());
    Invariant.ORDERED_TASK_SIGNALS.check(
        isTrue
            && (!names.contains("second")
                || names.subList(0, names.indexOf("second")).contains("first")),
        "step=%s has result=%s, but the recipient has signals=%s",
        step,
        result,
        names);
  }
}
