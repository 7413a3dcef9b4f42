package dev.baton.core.leader;

import static dev.baton.protocol.ChildAction.CHILD_ACTION_RELEASE;
import static dev.baton.protocol.ChildAction.CHILD_ACTION_TERMINATE;

import dev.baton.core.state.Task;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.DeliverMessages;
import dev.baton.protocol.StopChild;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Proposes another shard's messages, with the precautions that each would get from a client. */
record DeliveryProposer(LeaderContext context, GroupAssigner assigner, CallDispatcher dispatcher) {
  /** Returns whether a message cancels or terminates a task. */
  static boolean revokesPermits(DeliverMessages batch) {
    return batch.getCommandsList().stream().anyMatch(DeliveryProposer::stopsTask);
  }

  void proposeDelivery(DeliverMessages batch, Consumer<CommandResult> callback) {
    DeliverMessages.Builder versioned = batch.toBuilder().clearCommands();
    List<String> revokedTaskIds = new ArrayList<>();
    for (Command command : batch.getCommandsList()) {
      versioned.addCommands(command.hasStartTask() ? assigner.selectVersion(command) : command);
      if (stopsTask(command) && !isRepeatedCancellation(command.getStopChild())) {
        revokedTaskIds.add(command.getStopChild().getTaskId());
      }
    }
    dispatcher.proposeRevocation(
        revokedTaskIds, Command.newBuilder().setDeliverMessages(versioned).build(), callback);
  }

  private static boolean stopsTask(Command command) {
    return command.hasStopChild() && command.getStopChild().getAction() != CHILD_ACTION_RELEASE;
  }

  /** It revokes nothing, so that it delays no compensation. */
  private boolean isRepeatedCancellation(StopChild stop) {
    Task child = context.state().getTasks().findLiveTask(stop.getTaskId());
    return stop.getAction() != CHILD_ACTION_TERMINATE
        && child != null
        && child.getProgress().getCancelRequested();
  }
}
