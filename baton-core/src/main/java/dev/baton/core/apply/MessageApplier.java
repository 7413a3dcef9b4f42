package dev.baton.core.apply;

import static dev.baton.protocol.ResultCode.RESULT_CODE_STALE_COMMAND;

import dev.baton.core.state.ShardState;
import dev.baton.protocol.AcknowledgeMessages;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.DeliverMessages;
import dev.baton.protocol.DeliveryStamp;
import dev.baton.protocol.MessageAcknowledgement;
import dev.baton.protocol.OutboundMessage;
import java.util.Comparator;
import java.util.function.Function;

/** Applies both ends of the path between shards. See {@link dev.baton.core.state.MessageOutbox}. */
final class MessageApplier {
  /** Ends the pause of a backup that has stopped. */
  private static final long MAX_PAUSE_MILLIS = 10_000;

  private static final Comparator<DeliveryStamp> STAMP_ORDER =
      Comparator.comparingLong(DeliveryStamp::getTimeMillis)
          .thenComparingLong(DeliveryStamp::getTerm)
          .thenComparingLong(DeliveryStamp::getAttempt);

  private final ShardState state;
  private final ChildApplier children;
  private final Function<Command, CommandResult> commandApplier;

  MessageApplier(
      ShardState state, ChildApplier children, Function<Command, CommandResult> commandApplier) {
    this.state = state;
    this.children = children;
    this.commandApplier = commandApplier;
  }

  /** With any result but OK, the sender repeats the whole batch. */
  CommandResult applyDelivery(DeliverMessages batch) {
    if (state.getTimeMillis() < state.getRecord().getMessagesPausedUntilMillis()) {
      return CommandResults.buildRejection(
          RESULT_CODE_STALE_COMMAND, "Messages between shards are paused for a backup.");
    }
    state.editRecord().setDeliveryCount(state.getRecord().getDeliveryCount() + 1);
    DeliveryStamp lastStamp = state.getRecord().getDeliveryStampsMap().get(batch.getSourceShard());
    if (lastStamp != null && STAMP_ORDER.compare(batch.getStamp(), lastStamp) <= 0) {
      return CommandResults.STALE;
    }
    state.editRecord().putDeliveryStamps(batch.getSourceShard(), batch.getStamp());
    CommandResult.Builder result = CommandResults.OK.toBuilder();
    for (Command command : batch.getCommandsList()) {
      result.addParts(commandApplier.apply(command));
      state.getTasks().finishCommand(state.getTimeMillis());
    }
    return result.build();
  }

  /** Lets a backup take the checkpoints of all shards while no message arrives. */
  CommandResult applyPause(boolean isPaused) {
    state
        .editRecord()
        .setMessagesPausedUntilMillis(isPaused ? state.getTimeMillis() + MAX_PAUSE_MILLIS : 0);
    return CommandResults.OK;
  }

  CommandResult applyAcknowledgements(AcknowledgeMessages command) {
    for (MessageAcknowledgement acknowledgement : command.getAcknowledgementsList()) {
      OutboundMessage message = state.getOutbox().removeMessage(acknowledgement.getSequence());
      if (message != null && message.hasStep()) {
        children.applyAcknowledgement(message.getStep(), acknowledgement.getResult());
      }
    }
    return CommandResults.OK;
  }
}
