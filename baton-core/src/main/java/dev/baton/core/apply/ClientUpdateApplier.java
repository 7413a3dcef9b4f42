package dev.baton.core.apply;

import static dev.baton.protocol.ResultCode.RESULT_CODE_LIMIT_EXCEEDED;
import static dev.baton.protocol.ResultCode.RESULT_CODE_UPDATE_CONFLICT;
import static dev.baton.protocol.StepKind.STEP_KIND_UPDATE;

import dev.baton.core.state.ClientUpdates;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.Task;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.Limits;
import dev.baton.protocol.QueuedSignal;
import dev.baton.protocol.SignalReceived;
import dev.baton.protocol.SignalTask;
import dev.baton.protocol.TaskProgress;
import dev.baton.protocol.UpdateAnswered;
import dev.baton.protocol.UpdateRecord;
import dev.baton.protocol.UpdateRules;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Saves clients' updates and their answers. An update is queued and delivered as a signal is. The
 * end of a task writes nothing for those without an answer: see {@link ClientUpdates}.
 */
final class ClientUpdateApplier {
  /** Updates of a further name stay queued until the task ends. */
  private static final int MAX_CLOSED_NAME_COUNT = 64;

  private final ShardState state;
  private final SignalApplier signals;

  ClientUpdateApplier(ShardState state, SignalApplier signals) {
    this.state = state;
    this.signals = signals;
  }

  /** Returns DUPLICATE also if the task has ended, because its rejection needs no record. */
  CommandResult applyRequest(SignalTask update) {
    Task task = state.getTasks().findRetainedTask(update.getTaskId());
    if (task == null) {
      return CommandResults.rejectUnknownTask(update.getTaskId());
    }
    UpdateRecord saved =
        state.getAttachments().findUpdate(task, update.getName(), update.getSignalId());
    if (saved != null && !saved.getDigest().equals(update.getDigest())) {
      return CommandResults.buildRejection(
          RESULT_CODE_UPDATE_CONFLICT,
          "The update with name=%s and update_id=%s was saved with another value. Use a new update_id.",
          update.getName(),
          update.getSignalId());
    }
    if (saved != null || ClientUpdates.hasEnded(task)) {
      return CommandResults.DUPLICATE;
    }
    long updateCount =
        task.getProgress().findField(TaskProgress.UPDATE_COUNT_FIELD_NUMBER).getLong();
    String limit = findExceededLimit(task, update, updateCount);
    if (limit != null) {
      return CommandResults.buildRejection(
          RESULT_CODE_LIMIT_EXCEEDED, "The task accepts no update beyond %s.", limit);
    }
    state
        .getTasks()
        .editProgress(task)
        .putLong(TaskProgress.UPDATE_COUNT_FIELD_NUMBER, updateCount + 1);
    saveUpdate(task, update);
    return CommandResults.OK;
  }

  /** Saves the first answer to each update. */
  void applyAnswers(Task task, List<UpdateAnswered> answers) {
    for (UpdateAnswered answer : answers) {
      UpdateRecord saved =
          state.getAttachments().findUpdate(task, answer.getName(), answer.getUpdateId());
      if (saved == null || ClientUpdates.findReply(saved, task) != null) {
        continue;
      }
      state
          .getAttachments()
          .putUpdate(
              task,
              answer.getName(),
              answer.getUpdateId(),
              saved.toBuilder().setReply(answer.getReply()).build());
      state.appendEvent(task, HistoryEvent.newBuilder().setUpdateAnswered(answer));
      state
          .getStops()
          .recordStop(
              UpdateRules.computeAnswerSlot(task.getId(), answer.getName(), answer.getUpdateId()));
    }
  }

  /** Rejects the queued updates of {@code name}, and later ones until {@link #openName}. */
  void closeName(Task task, String name) {
    for (QueuedSignal queued : task.listQueuedSignals()) {
      if (Signals.isAwaitedBy(queued, STEP_KIND_UPDATE, name)) {
        signals.takeQueuedSignal(task, STEP_KIND_UPDATE, name);
        rejectUpdate(task, name, queued.getUpdateId());
      }
    }
    List<String> names = listClosedNames(task);
    if (!names.contains(name) && names.size() < MAX_CLOSED_NAME_COUNT) {
      state
          .getTasks()
          .editProgress(task)
          .editMessage(message -> message.addClosedUpdateNames(name));
    }
  }

  void openName(Task task, String name) {
    List<String> names = new ArrayList<>(listClosedNames(task));
    if (names.remove(name)) {
      state
          .getTasks()
          .editProgress(task)
          .editMessage(message -> message.clearClosedUpdateNames().addAllClosedUpdateNames(names));
    }
  }

  private void saveUpdate(Task task, SignalTask update) {
    String name = update.getName();
    String updateId = update.getSignalId();
    state
        .getAttachments()
        .putUpdate(
            task,
            name,
            updateId,
            UpdateRecord.newBuilder()
                .setDigest(update.getDigest())
                .setInstance(task.getInstance())
                .build());
    int sequence =
        state.appendEvent(
            task,
            HistoryEvent.newBuilder()
                .setUpdateReceived(
                    SignalReceived.newBuilder().setName(name).setSignalId(updateId)));
    QueuedSignal received =
        QueuedSignal.newBuilder().setName(name).setUpdateId(updateId).setSequence(sequence).build();
    if (listClosedNames(task).contains(name) && !SignalApplier.isAwaited(task, received)) {
      rejectUpdate(task, name, updateId);
    } else {
      signals.deliverSignal(task, received, update.getValue());
    }
  }

  private void rejectUpdate(Task task, String name, String updateId) {
    applyAnswers(
        task,
        List.of(
            UpdateAnswered.newBuilder()
                .setName(name)
                .setUpdateId(updateId)
                .setReply(UpdateRules.NOT_AWAITED)
                .build()));
  }

  private static @Nullable String findExceededLimit(
      Task task, SignalTask update, long updateCount) {
    int queuedCount = task.listQueuedSignals().size();
    if (queuedCount >= Limits.MAX_QUEUED_SIGNAL_COUNT) {
      return "the limit of " + Limits.MAX_QUEUED_SIGNAL_COUNT + " unconsumed signals and updates";
    }
    if (updateCount >= UpdateRules.MAX_UPDATE_COUNT) {
      return "the limit of " + UpdateRules.MAX_UPDATE_COUNT + " updates";
    }
    if (task.getProgress().getStepCount() + queuedCount >= UpdateRules.MAX_STEP_COUNT) {
      return UpdateRules.MAX_STEP_COUNT + " steps, its unconsumed signals and updates included";
    }
    return task.getProgress().getHistoryBytes() + update.getSerializedSize()
            > UpdateRules.MAX_HISTORY_BYTES
        ? UpdateRules.MAX_HISTORY_BYTES + " bytes of history"
        : null;
  }

  private static List<String> listClosedNames(Task task) {
    return task.getProgress().findField(TaskProgress.CLOSED_UPDATE_NAMES_FIELD_NUMBER).isPresent()
        ? task.getProgress().buildMessage().getClosedUpdateNamesList()
        : List.of();
  }
}
