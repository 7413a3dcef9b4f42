package dev.baton.core.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.StateReader;
import dev.baton.protocol.Command;
import dev.baton.protocol.ExpireTasks;
import dev.baton.protocol.LogEntry;
import dev.baton.protocol.ShardRecord;
import dev.baton.protocol.StepId;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;

/**
 * Predicts the ranges of {@link Keyspace#INDEX} that apply will read after a checkpoint, for a
 * replica that must fetch them from a peer. An omission delays apply, but changes no result.
 */
public final class IndexReadPlanner {

  /** Receives the range [{@code fromKey}, {@code toKey}). */
  @FunctionalInterface
  public interface RangeVisitor {
    void visitRange(byte[] fromKey, byte[] toKey);
  }

  /** The attachments of this many consecutive tasks are fetched together, as one range. */
  private static final int BLOCK_INSTANCE_COUNT = 64;

  /** More than one command removes from a queue. */
  private static final int MAX_QUEUE_RECORD_COUNT = 128;

  private final long[] liveInstances;
  private final long lastInstance;
  private ByteString historyCursor;
  private ByteString idCursor;

  /** Reads only {@link Keyspace#LIVE} of {@code checkpoint}. */
  public IndexReadPlanner(StateReader checkpoint) {
    ShardRecord record = HistoryCatalog.readShardRecord(checkpoint);
    liveInstances = HistoryCatalog.listLiveInstances(checkpoint);
    lastInstance = record.getLastInstance();
    historyCursor = record.getHistoryExpiryCursor();
    idCursor = record.getIdExpiryCursor();
  }

  /** Visits the disjoint ranges that a load reads, and those of live and future tasks. */
  public void visitLiveRanges(RangeVisitor visitor) {
    byte[] conflictPrefix = StateKeys.encodeConflictPrefix();
    visitor.visitRange(conflictPrefix, StateKeys.computePrefixEnd(conflictPrefix));
    visitKey(StateKeys.encodeMembershipKey(), visitor);
    long lastBlockStart = computeBlockStart(lastInstance);
    LongStream.of(liveInstances)
        .map(IndexReadPlanner::computeBlockStart)
        .distinct()
        .filter(blockStart -> blockStart < lastBlockStart)
        .forEach(blockStart -> visitAttachments(blockStart, visitor));
    visitor.visitRange(
        StateKeys.encodeAttachmentPrefix(lastBlockStart),
        StateKeys.computePrefixEnd(StateKeys.encodeAttachmentTag()));
  }

  /** Visits the ranges that follow from {@code entry} alone. Any thread may call this. */
  public void visitDirectRanges(LogEntry entry, RangeVisitor visitor) {
    for (Command command : entry.getCommandsList()) {
      switch (command.getKindCase()) {
        case START_TASK -> visitTask(command.getStartTask().getTaskId(), visitor);
        case SIGNAL_TASK -> visitTask(command.getSignalTask().getTaskId(), visitor);
        case CANCEL_TASK -> visitTask(command.getCancelTask().getTaskId(), visitor);
        case RETRY_TASK -> visitTask(command.getRetryTask().getTaskId(), visitor);
        case TERMINATE_TASK -> visitTask(command.getTerminateTask().getTaskId(), visitor);
        case DELETE_PAYLOADS -> visitTask(command.getDeletePayloads().getTaskId(), visitor);
        case RESOLVE_EFFECT -> visitStep(command.getResolveEffect().getStep(), visitor);
        case REPORT_ATTEMPT -> visitStep(command.getReportAttempt().getStep(), visitor);
        case REPORT_STATUS_QUERY -> visitStep(command.getReportStatusQuery().getStep(), visitor);
        case GATEWAY_REPORT ->
            command
                .getGatewayReport()
                .getAttemptsList()
                .forEach(report -> visitStep(report.getStep(), visitor));
        default -> {}
      }
    }
  }

  /**
   * Visits the ranges that depend on other records, which it gets from {@code reader}. One thread
   * at a time calls this.
   */
  public void visitDependentRanges(StateReader reader, LogEntry entry, RangeVisitor visitor) {
    for (Command command : entry.getCommandsList()) {
      switch (command.getKindCase()) {
        case SIGNAL_TASK ->
            visitArchivedAttachments(reader, command.getSignalTask().getTaskId(), visitor);
        case DELETE_PAYLOADS ->
            visitArchivedAttachments(reader, command.getDeletePayloads().getTaskId(), visitor);
        case EXPIRE_TASKS ->
            visitExpiries(reader, entry.getTimeMillis(), command.getExpireTasks(), visitor);
        default -> {}
      }
    }
  }

  private void visitExpiries(
      StateReader reader, long timeMillis, ExpireTasks command, RangeVisitor visitor) {
    idCursor =
        scanQueue(
            reader,
            StateKeys.ID_EXPIRY,
            idCursor,
            timeMillis - command.getIdRetentionMillis(),
            (key, value) -> {});
    historyCursor =
        scanQueue(
            reader,
            StateKeys.HISTORY_EXPIRY,
            historyCursor,
            timeMillis - command.getHistoryRetentionMillis(),
            (key, taskId) -> {
              visitKey(StateKeys.encodeArchiveKey(new String(taskId, UTF_8)), visitor);
              visitAttachments(StateKeys.decodeExpiryInstance(key), visitor);
            });
  }

  /** Returns the next value of {@code cursor}. */
  private static ByteString scanQueue(
      StateReader reader,
      byte queue,
      ByteString cursor,
      long endMillis,
      BiConsumer<ByteString, byte[]> visitor) {
    var records =
        ExpiryQueues.readDueRecords(
            (fromKey, toKey, scan) -> reader.scan(Keyspace.INDEX, fromKey, toKey, scan),
            queue,
            cursor,
            endMillis,
            MAX_QUEUE_RECORD_COUNT);
    records.forEach(visitor);
    return records.isEmpty() ? cursor : records.lastEntry().getKey();
  }

  private void visitStep(StepId step, RangeVisitor visitor) {
    if (step.getInstance() <= lastInstance
        && Arrays.binarySearch(liveInstances, step.getInstance()) < 0) {
      visitTask(step.getTaskId(), visitor);
      visitAttachments(step.getInstance(), visitor);
    }
  }

  private static void visitTask(String taskId, RangeVisitor visitor) {
    visitKey(StateKeys.encodeArchiveKey(taskId), visitor);
    visitKey(StateKeys.encodeRememberedIdKey(taskId), visitor);
  }

  private static void visitArchivedAttachments(
      StateReader reader, String taskId, RangeVisitor visitor) {
    byte[] value = reader.get(Keyspace.INDEX, StateKeys.encodeArchiveKey(taskId));
    if (value != null) {
      visitAttachments(Task.parseArchivedTask(value).getInstance(), visitor);
    }
  }

  private static void visitAttachments(long instance, RangeVisitor visitor) {
    long blockStart = computeBlockStart(instance);
    visitor.visitRange(
        StateKeys.encodeAttachmentPrefix(blockStart),
        StateKeys.encodeAttachmentPrefix(blockStart + BLOCK_INSTANCE_COUNT));
  }

  private static void visitKey(byte[] key, RangeVisitor visitor) {
    visitor.visitRange(key, StateKeys.computeSuccessor(key));
  }

  private static long computeBlockStart(long instance) {
    return instance - instance % BLOCK_INSTANCE_COUNT;
  }
}
