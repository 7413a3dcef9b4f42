package dev.baton.core;

import static dev.baton.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OK;
import static dev.baton.protocol.ResultCode.RESULT_CODE_TASK_ID_CONFLICT;
import static dev.baton.protocol.ResultCode.RESULT_CODE_TASK_NOT_FOUND;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.port.Keyspace;
import dev.baton.protocol.Command;
import dev.baton.protocol.ExpireTasks;
import dev.baton.protocol.LogEntry;
import dev.baton.protocol.ResultCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RememberedIdTest extends ShardFixture {
  private static final String DIGEST = "a".repeat(32);

  @Test
  void recognizesRepeatedAndConflictingStartsWithoutStoringId() {
    finishTask(TASK_ID);

    runFor(HISTORY_RETENTION.plusMinutes(10));

    assertThat(startWithDigest(TASK_ID, DIGEST)).isEqualTo(RESULT_CODE_DUPLICATE);
    assertThat(startWithDigest(TASK_ID, "b".repeat(32))).isEqualTo(RESULT_CODE_TASK_ID_CONFLICT);
    assertThat(String.join("", listIndexRecords())).doesNotContain(TASK_ID).hasSize(40);
  }

  @Test
  void expiresEveryIdOfOneMillisecondWhenRetentionsAreEqual() {
    historyRetention = ID_RETENTION;
    takeOver();
    finishTask(TASK_ID);
    LogEntry last = committedEntries.getLast();
    LogEntry.Builder entry = last.toBuilder().setSequence(last.getSequence() + 1).clearCommands();
    for (int index = 0; index < 200; index++) {
      entry.addCommandsBuilder().setStartTask(buildStart("task-" + index));
      entry.addCommandsBuilder().getCancelTaskBuilder().setTaskId("task-" + index);
    }
    commitEntry(entry.build());
    takeOver();
    assertThat(listIndexRecords()).isNotEmpty();

    runFor(ID_RETENTION.plusMinutes(30));

    assertThat(listIndexRecords()).isEmpty();
  }

  @Test
  void remembersAndThenExpiresIdThatFormat3HasQueued() {
    finishTask(TASK_ID);
    commitFormat3Command(
        Duration.ofSeconds(1),
        Command.newBuilder()
            .setExpireTasks(
                ExpireTasks.newBuilder().setIdRetentionMillis(ID_RETENTION.toMillis())));
    takeOver();

    assertThat(queryTask(TASK_ID).getCode()).isEqualTo(RESULT_CODE_TASK_NOT_FOUND);
    assertThat(startWithDigest(TASK_ID, DIGEST)).isEqualTo(RESULT_CODE_DUPLICATE);
    assertThat(listIndexRecords()).hasSize(2).allMatch(record -> record.contains(TASK_ID));
    runFor(ID_RETENTION.plusMinutes(10));
    assertThat(listIndexRecords()).isEmpty();
  }

  private void finishTask(String taskId) {
    assertThat(startWithDigest(taskId, DIGEST)).isEqualTo(RESULT_CODE_OK);
    changeState(taskId, 0, TASK_STATE_COMPLETED);
  }

  private ResultCode startWithDigest(String taskId, String digest) {
    return executeCommand(
        Command.newBuilder()
            .setStartTask(buildStart(taskId).setDigest(ByteString.copyFromUtf8(digest))));
  }

  private List<String> listIndexRecords() {
    shard.saveState();
    List<String> records = new ArrayList<>();
    store.scan(
        Keyspace.INDEX,
        new byte[0],
        new byte[] {-1},
        (key, value) -> records.add(new String(key, ISO_8859_1) + new String(value, ISO_8859_1)));
    return records;
  }
}
