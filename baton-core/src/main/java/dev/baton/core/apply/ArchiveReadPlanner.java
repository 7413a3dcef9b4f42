package dev.baton.core.apply;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.MissingRecords;
import dev.baton.core.port.MissingRecordsException;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.StateKeys;
import dev.baton.core.state.Task;
import dev.baton.protocol.DeletePayloads;
import dev.baton.protocol.ExpireTasks;
import dev.baton.protocol.RunIds;
import dev.baton.protocol.ShardRecordOrBuilder;
import dev.baton.protocol.StartTask;
import dev.baton.protocol.StepId;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Predicts which records an entry needs from a store whose archive is incomplete. A record that it
 * omits blocks apply for a round trip, but changes no result.
 */
public final class ArchiveReadPlanner {
  private static final String TASK_ID_FIELD_NAME = "task_id";

  private final ShardState state;
  private final Set<MissingRecords> missingRecords = new LinkedHashSet<>();

  private ArchiveReadPlanner(ShardState state) {
    this.state = state;
  }

  /** Records can refer to others, so the caller repeats this until the result is empty. */
  public static Set<MissingRecords> listMissingRecords(ShardState state, EntryView entry) {
    var planner = new ArchiveReadPlanner(state);
    for (CommandView command : entry.commands) {
      if (command instanceof CommandView.Parsed parsed) {
        planner.visitMessage(parsed.command());
      } else if (command instanceof ReportView report && !planner.isTaskLive(report.step)) {
        planner.visitMessage(report.parseMessage().getStep());
      }
    }
    return planner.missingRecords;
  }

  private boolean isTaskLive(StepKey step) {
    Task task = state.getTasks().findLiveTask(step.task());
    return task != null && task.getInstance() == step.instance();
  }

  /** Searches by field name, so that a new command needs no code here. */
  private void visitMessage(Message message) {
    if (message instanceof StartTask start && state.getTasks().isAbsentFromArchive(start)) {
      return;
    }
    if (message instanceof ExpireTasks) {
      readExpiryQueues();
    } else if (message instanceof DeletePayloads deletion) {
      readEarlierRuns(deletion.getTaskId());
    } else if (message instanceof StepId step && state.getTasks().findLiveTask(step) == null) {
      readAttachments(step.getInstance());
      readTask(RunIds.formatRunId(step.getTaskId(), step.getInstance()));
    }
    message.getAllFields().forEach(this::visitField);
  }

  private void visitField(FieldDescriptor field, Object value) {
    if (value instanceof List<?> elements) {
      elements.forEach(element -> visitField(field, element));
    } else if (value instanceof Message message) {
      visitMessage(message);
    } else if (value instanceof String taskId && field.getName().equals(TASK_ID_FIELD_NAME)) {
      readTask(taskId);
    }
  }

  private void readTask(String taskId) {
    if (state.getTasks().findLiveTask(taskId) != null) {
      return;
    }
    runRead(() -> state.getStore().get(Keyspace.INDEX, StateKeys.encodeRememberedIdKey(taskId)));
    runRead(() -> readStoredTask(taskId));
  }

  private @Nullable Task readStoredTask(String taskId) {
    Task task = state.getTasks().prepareStoredTaskRead(taskId).get();
    if (task == null || task.isExpired()) {
      return null;
    }
    readAttachments(task.getInstance());
    return task;
  }

  /** Each run names the previous one, so each costs a round trip. */
  private void readEarlierRuns(String taskId) {
    runRead(
        () -> {
          for (String runId = taskId; runId != null; ) {
            Task liveRun = state.getTasks().findLiveTask(runId);
            Task run = liveRun != null ? liveRun : readStoredTask(runId);
            runId = run == null ? null : run.findPreviousRunId();
          }
        });
  }

  private void readAttachments(long instance) {
    byte[] prefix = StateKeys.encodeAttachmentPrefix(instance);
    scanRecords(prefix, StateKeys.computePrefixEnd(prefix), Integer.MAX_VALUE, (key, value) -> {});
  }

  private void readExpiryQueues() {
    ShardRecordOrBuilder record = state.getRecord();
    BiConsumer<byte[], byte[]> attachmentReader =
        (key, taskId) -> readAttachments(StateKeys.decodeExpiryInstance(ByteString.copyFrom(key)));
    scanQueue(
        StateKeys.HISTORY_EXPIRY,
        record.getHistoryExpiryCursor(),
        attachmentReader.andThen((key, taskId) -> readArchiveRecord(new String(taskId, UTF_8))));
    scanQueue(StateKeys.ID_EXPIRY, record.getIdExpiryCursor(), attachmentReader);
    scanQueue(
        StateKeys.FINISH_TIME_ID_EXPIRY, record.getFinishTimeIdExpiryCursor(), attachmentReader);
    scanQueue(StateKeys.HASHED_ID_EXPIRY, record.getHashedIdExpiryCursor(), (key, value) -> {});
  }

  private void readArchiveRecord(String taskId) {
    runRead(() -> state.getStore().get(Keyspace.INDEX, StateKeys.encodeArchiveKey(taskId)));
  }

  private void scanQueue(byte queue, ByteString cursor, BiConsumer<byte[], byte[]> visitor) {
    byte[] prefix = {queue};
    scanRecords(
        StateKeys.computeResumeKey(prefix, cursor),
        StateKeys.computePrefixEnd(prefix),
        ExpiryApplier.MAX_RECORDS_PER_QUEUE,
        visitor);
  }

  private void scanRecords(
      byte[] fromKey, byte[] toKey, int maxRecordCount, BiConsumer<byte[], byte[]> visitor) {
    int[] remainingCount = {maxRecordCount};
    runRead(
        () ->
            state
                .getStore()
                .scan(
                    Keyspace.INDEX,
                    fromKey,
                    toKey,
                    (key, value) -> {
                      visitor.accept(key, value);
                      return --remainingCount[0] > 0;
                    }));
  }

  private void runRead(Runnable read) {
    try {
      read.run();
    } catch (MissingRecordsException e) {
      missingRecords.add(e.getRecords());
    }
  }
}
