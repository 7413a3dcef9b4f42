package dev.baton.core.apply;

import dev.baton.core.state.ShardState;
import dev.baton.protocol.AcknowledgeMessages;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.DeliverMessages;
import dev.baton.protocol.MessageAcknowledgement;
import dev.baton.protocol.OutboundMessage;
import java.util.function.Function;

/** Applies both ends of the path between shards. See {@link dev.baton.core.state.MessageOutbox}. */
final class MessageApplier {
  private final ShardState state;
  private final Function<Command, CommandResult> commandApplier;

  MessageApplier(ShardState state, Function<Command, CommandResult> commandApplier) {
    this.state = state;
    this.commandApplier = commandApplier;
  }

  /** With any result but OK, the sender repeats the whole batch. */
  CommandResult applyDelivery(DeliverMessages batch) {
    CommandResult.Builder result = CommandResults.OK.toBuilder();
    for (Command command : batch.getCommandsList()) {
      result.addParts(commandApplier.apply(command));
      state.getTasks().finishCommand(state.getTimeMillis());
    }
    return result.build();
  }

  CommandResult applyAcknowledgements(AcknowledgeMessages command) {
    for (MessageAcknowledgement acknowledgement : command.getAcknowledgementsList()) {
      OutboundMessage message = state.getOutbox().removeMessage(acknowledgement.getSequence());
      if (message != null) {
        applyAcknowledgement(message, acknowledgement.getResult());
      }
    }
    return CommandResults.OK;
  }

  /** Called once for each message, with the result of one of its deliveries. */
  @SuppressWarnings("UnusedVariable")
  private void applyAcknowledgement(OutboundMessage message, CommandResult result) {}
}
