package dev.baton.core.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.baton.core.apply.CommandResults;
import dev.baton.core.port.ShardEnvironment;
import dev.baton.core.state.MessageOutbox.MessageHeader;
import dev.baton.protocol.AcknowledgeMessages;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.DeliverMessages;
import dev.baton.protocol.TaskHash;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Delivers the shard's outbox. Each target shard has at most one batch in flight, which keeps the
 * order and paces the sender by that shard's commits. A new leader starts at the oldest message.
 */
final class MessageSender {
  /** Bounds the time for which one batch occupies the target shard's thread. */
  private static final int MAX_BATCH_MESSAGE_COUNT = 256;

  /** A batch is closed at this size, so it exceeds it by less than one message. */
  private static final int TARGET_BATCH_BYTES = 256 << 10;

  private static final long INITIAL_BACKOFF_NANOS = MILLISECONDS.toNanos(20);
  private static final long MAX_BACKOFF_NANOS = MILLISECONDS.toNanos(500);

  /** The undelivered messages to one shard. */
  private static final class Target {
    final int shard;
    final Deque<Long> sequences = new ArrayDeque<>();
    boolean isBatchInFlight;
    long backoffNanos;
    long sentAtNanos;

    Target(int shard) {
      this.shard = shard;
    }
  }

  /** Has only the targets with undelivered messages. */
  private final Map<Integer, Target> targetsByShard = new LinkedHashMap<>();

  private final LeaderContext context;
  private long lastQueuedSequence;
  private long attemptCount;

  MessageSender(LeaderContext context) {
    this.context = context;
  }

  void sendDueBatches() {
    if (lastQueuedSequence != context.state().getRecord().getLastMessageSequence()) {
      queueNewMessages();
    }
    if (targetsByShard.isEmpty()) {
      return;
    }
    long nowNanos = context.getNanos();
    for (Target target : targetsByShard.values()) {
      if (!target.isBatchInFlight
          && (target.backoffNanos == 0 || nowNanos - target.sentAtNanos >= target.backoffNanos)) {
        sendBatch(target, nowNanos);
      }
    }
  }

  private void queueNewMessages() {
    for (MessageHeader header : context.state().getOutbox().getHeadersAfter(lastQueuedSequence)) {
      int shard = TaskHash.getShard(header.targetSlot(), context.settings().shardCount());
      targetsByShard.computeIfAbsent(shard, Target::new).sequences.add(header.sequence());
    }
    lastQueuedSequence = context.state().getRecord().getLastMessageSequence();
  }

  private void sendBatch(Target target, long nowNanos) {
    DeliverMessages.Builder batch =
        DeliverMessages.newBuilder().setSourceShard(context.settings().shard());
    batch
        .getStampBuilder()
        .setTimeMillis(context.state().getTimeMillis())
        .setTerm(context.term())
        .setAttempt(++attemptCount);
    int sizeBytes = 0;
    for (long sequence : target.sequences) {
      Command command = context.state().getOutbox().readMessage(sequence).getCommand();
      batch.addCommands(command);
      sizeBytes += command.getSerializedSize();
      if (sizeBytes >= TARGET_BATCH_BYTES || batch.getCommandsCount() == MAX_BATCH_MESSAGE_COUNT) {
        break;
      }
    }
    target.isBatchInFlight = true;
    target.sentAtNanos = nowNanos;
    ShardEnvironment environment = context.environment();
    environment
        .router()
        .submitCommand(
            target.shard,
            Command.newBuilder().setDeliverMessages(batch).build(),
            result -> environment.shardExecutor().execute(() -> completeBatch(target, result)));
  }

  /** The next batch does not wait for the commit of the acknowledgement. */
  private void completeBatch(Target target, CommandResult result) {
    target.isBatchInFlight = false;
    if (!CommandResults.isOk(result) || context.lease().isReleased()) {
      target.backoffNanos =
          Math.clamp(2 * target.backoffNanos, INITIAL_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
      return;
    }
    target.backoffNanos = 0;
    AcknowledgeMessages.Builder acknowledgements = AcknowledgeMessages.newBuilder();
    for (CommandResult part : result.getPartsList()) {
      acknowledgements
          .addAcknowledgementsBuilder()
          .setSequence(target.sequences.remove())
          .setResult(part);
    }
    context
        .proposals()
        .addCommand(
            Command.newBuilder().setAcknowledgeMessages(acknowledgements).build(), unused -> {});
    if (target.sequences.isEmpty()) {
      targetsByShard.remove(target.shard);
    }
  }
}
