package dev.baton.core.leader;

import static dev.baton.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.baton.core.apply.CommandResults;
import dev.baton.core.state.ClientUpdates;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.Task;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.GetStops;
import dev.baton.protocol.SignalTask;
import dev.baton.protocol.TaskHash;
import dev.baton.protocol.UpdateRecord;
import dev.baton.protocol.UpdateReply;
import dev.baton.protocol.UpdateRules;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Adds the task's answer to the result of a client's update, and holds that result until the answer
 * is committed. So a client needs two commits and no read.
 */
final class UpdateReplies {
  /** From the submission. It is below the timeout of a routed command. */
  private static final long MAX_HOLD_MILLIS = 1_000;

  private static final int MAX_HELD_COUNT = 10_000;

  /** The server reads a larger reply with a query, for which it has a memory budget. */
  private static final int MAX_REPLY_BYTES = 8 << 10;

  private static final class HeldResult {
    final SignalTask update;
    final CommandResult result;
    final Consumer<CommandResult> callback;
    final long deadlineNanos;

    HeldResult(
        SignalTask update,
        CommandResult result,
        Consumer<CommandResult> callback,
        long deadlineNanos) {
      this.update = update;
      this.result = result;
      this.callback = callback;
      this.deadlineNanos = deadlineNanos;
    }

    List<Integer> listSlots() {
      return List.of(
          TaskHash.computeSlot(update.getTaskId()), UpdateRules.computeAnswerSlot(update));
    }
  }

  private final Set<HeldResult> heldResults = new LinkedHashSet<>();
  private final SetMultimap<Integer, HeldResult> resultsBySlot = LinkedHashMultimap.create();
  private final LeaderContext context;

  UpdateReplies(LeaderContext context) {
    this.context = context;
  }

  void proposeUpdate(Command command, Consumer<CommandResult> callback) {
    SignalTask update = command.getSignalTask().toBuilder().clearValue().build();
    long deadlineNanos =
        context.getNanos()
            + MILLISECONDS.toNanos(Math.min(update.getReplyWaitMillis(), MAX_HOLD_MILLIS));
    context
        .proposals()
        .addCommand(
            command,
            result -> handleResult(new HeldResult(update, result, callback, deadlineNanos)));
  }

  /** Must be called after the entry at {@code index} has been applied. */
  void sendNewReplies(long index) {
    if (heldResults.isEmpty()) {
      return;
    }
    var query = GetStops.newBuilder().setAfterIndex(index - 1).build();
    for (int slot :
        context.state().getStops().readPage(query, /* mayLag= */ false).getTaskSlotsList()) {
      for (HeldResult held : List.copyOf(resultsBySlot.get(slot))) {
        UpdateReply reply = findReply(held.update);
        if (reply != null) {
          releaseResult(held, reply);
        }
      }
    }
  }

  void releaseDueResults() {
    if (!heldResults.isEmpty()) {
      long nowNanos = context.getNanos();
      heldResults.stream()
          .filter(held -> nowNanos - held.deadlineNanos >= 0)
          .toList()
          .forEach(held -> releaseResult(held, null));
    }
  }

  void releaseAllResults() {
    List.copyOf(heldResults).forEach(held -> releaseResult(held, null));
  }

  private void handleResult(HeldResult held) {
    boolean isApplied =
        CommandResults.isOk(held.result) || held.result.getCode() == RESULT_CODE_DUPLICATE;
    UpdateReply reply = isApplied ? findReply(held.update) : null;
    if (isApplied && reply == null && heldResults.size() < MAX_HELD_COUNT) {
      heldResults.add(held);
      held.listSlots().forEach(slot -> resultsBySlot.put(slot, held));
    } else {
      releaseResult(held, reply);
    }
  }

  private @Nullable UpdateReply findReply(SignalTask update) {
    ShardState state = context.state();
    Task task = state.getTasks().findRetainedTask(update.getTaskId());
    if (task == null) {
      return null;
    }
    UpdateRecord record =
        state.getAttachments().findUpdate(task, update.getName(), update.getSignalId());
    if (record == null) {
      return ClientUpdates.hasEnded(task) ? UpdateRules.TASK_ENDED : null;
    }
    return ClientUpdates.findReply(record, task);
  }

  private void releaseResult(HeldResult held, @Nullable UpdateReply reply) {
    if (heldResults.remove(held)) {
      held.listSlots().forEach(slot -> resultsBySlot.remove(slot, held));
    }
    held.callback.accept(
        reply == null || reply.getValue().size() > MAX_REPLY_BYTES
            ? held.result
            : held.result.toBuilder().setUpdateReply(reply).build());
  }
}
