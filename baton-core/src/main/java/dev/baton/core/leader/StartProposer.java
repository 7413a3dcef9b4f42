package dev.baton.core.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.baton.core.state.Task;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Looks up the ID of each start in the store, on a read thread, and proposes the start with {@code
 * unused_until_instance}. Otherwise every replica would read its store on the shard's thread.
 */
final class StartProposer {
  /** After this time a start is proposed without the field, so a flood of reads delays none. */
  private static final long LOOKUP_TIMEOUT_NANOS = MILLISECONDS.toNanos(20);

  private record PendingStart(
      Command command,
      Consumer<CommandResult> callback,
      long lastInstance,
      long deadlineNanos,
      CompletableFuture<Boolean> isUnused) {}

  private final Deque<PendingStart> pendingStarts = new ArrayDeque<>();
  private final LeaderContext context;

  StartProposer(LeaderContext context) {
    this.context = context;
  }

  void submitStart(Command command, Consumer<CommandResult> callback) {
    pendingStarts.add(
        new PendingStart(
            command,
            callback,
            context.state().getRecord().getLastInstance(),
            context.getNanos() + LOOKUP_TIMEOUT_NANOS,
            lookUpId(command.getStartTask().getTaskId())));
    proposeStarts();
  }

  /** Proposes the starts whose lookups have ended, in order, or refuses all after the lease. */
  void proposeStarts() {
    while (!pendingStarts.isEmpty() && isReady(pendingStarts.getFirst())) {
      PendingStart start = pendingStarts.remove();
      if (context.lease().isReleased()) {
        start.callback().accept(ShardLeader.NOT_LEADER);
      } else {
        context.proposals().addCommand(buildCommand(start), start.callback());
      }
    }
  }

  private boolean isReady(PendingStart start) {
    return start.isUnused().isDone()
        || context.lease().isReleased()
        || context.getNanos() - start.deadlineNanos() >= 0;
  }

  /** Completes with false if the store cannot be read now. Apply then reads it. */
  private CompletableFuture<Boolean> lookUpId(String taskId) {
    if (context.state().getTasks().findTaskOnHeap(taskId) != null) {
      return CompletableFuture.completedFuture(false);
    }
    Supplier<@Nullable Task> read = context.state().getTasks().prepareStoredTaskRead(taskId);
    try {
      return CompletableFuture.supplyAsync(
              () -> read.get() == null, context.environment().readExecutor())
          .exceptionally(failure -> false);
    } catch (RejectedExecutionException e) {
      return CompletableFuture.completedFuture(false);
    }
  }

  private static Command buildCommand(PendingStart start) {
    Command.Builder command = start.command().toBuilder();
    if (start.isUnused().getNow(false)) {
      command.getStartTaskBuilder().setUnusedUntilInstance(start.lastInstance());
    } else {
      command.getStartTaskBuilder().clearUnusedUntilInstance();
    }
    return command.build();
  }
}
