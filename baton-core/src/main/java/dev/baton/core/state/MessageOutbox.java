package dev.baton.core.state;

import static java.util.Objects.requireNonNull;

import dev.baton.core.port.Keyspace;
import dev.baton.core.port.StateReader;
import dev.baton.protocol.Command;
import dev.baton.protocol.OutboundMessage;
import dev.baton.protocol.ShardRecord;
import dev.baton.protocol.TaskHash;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The commands that this shard has yet to deliver to any shard, itself included. The store holds
 * them, and the heap only their headers.
 *
 * <p>Invariant: each message belongs to a step or to a state change of a task, so the outbox is
 * bounded by the tasks that the cluster has admitted.
 */
public final class MessageOutbox {
  /** What a leader needs to queue a message. */
  public record MessageHeader(long sequence, int targetSlot) {}

  private final NavigableMap<Long, MessageHeader> headersBySequence = new TreeMap<>();
  private final StateTransaction transaction;
  private final ShardRecord.Builder record;

  MessageOutbox(StateReader store, StateTransaction transaction, ShardRecord.Builder record) {
    this.transaction = transaction;
    this.record = record;
    byte[] prefix = {StateKeys.MESSAGE};
    store.scan(
        Keyspace.INDEX,
        prefix,
        StateKeys.computePrefixEnd(prefix),
        (key, value) -> {
          addHeader(
              ByteBuffer.wrap(key).getLong(1),
              StoredValues.parseValue(OutboundMessage.parser(), value));
          return true;
        });
  }

  public static OutboundMessage.Builder buildMessage(String targetTaskId, Command.Builder command) {
    return OutboundMessage.newBuilder()
        .setTargetSlot(TaskHash.computeSlot(targetTaskId))
        .setCommand(command);
  }

  /** Queues an idempotent {@code command} for the shard of {@code targetTaskId}. */
  public void addMessage(String targetTaskId, Command.Builder command) {
    addMessage(buildMessage(targetTaskId, command).build());
  }

  /** The messages to one shard are first applied there in the order of these calls. */
  public void addMessage(OutboundMessage message) {
    long sequence = record.getLastMessageSequence() + 1;
    record.setLastMessageSequence(sequence);
    transaction.putValue(
        Keyspace.INDEX, StateKeys.encodeMessageKey(sequence), message.toByteArray());
    addHeader(sequence, message);
  }

  /** Returns null if the message was removed before. */
  public @Nullable OutboundMessage removeMessage(long sequence) {
    if (headersBySequence.remove(sequence) == null) {
      return null;
    }
    OutboundMessage message = readMessage(sequence);
    transaction.deleteValue(Keyspace.INDEX, StateKeys.encodeMessageKey(sequence));
    return message;
  }

  public OutboundMessage readMessage(long sequence) {
    return StoredValues.parseValue(
        OutboundMessage.parser(),
        requireNonNull(transaction.getIndexValue(StateKeys.encodeMessageKey(sequence))));
  }

  /** Returns a view, oldest first. */
  public Collection<MessageHeader> getHeadersAfter(long sequence) {
    return Collections.unmodifiableCollection(headersBySequence.tailMap(sequence, false).values());
  }

  public int getMessageCount() {
    return headersBySequence.size();
  }

  private void addHeader(long sequence, OutboundMessage message) {
    headersBySequence.put(sequence, new MessageHeader(sequence, message.getTargetSlot()));
  }
}
