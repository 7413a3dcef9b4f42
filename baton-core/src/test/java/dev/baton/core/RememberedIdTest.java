package dev.baton.core;

import static dev.baton.protocol.Outcome.OUTCOME_NOT_APPLIED;
import static dev.baton.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OK;
import static dev.baton.protocol.ResultCode.RESULT_CODE_TASK_ID_CONFLICT;
import static dev.baton.protocol.ResultCode.RESULT_CODE_TASK_NOT_FOUND;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.admission.Allowance;
import dev.baton.core.port.Keyspace;
import dev.baton.core.state.HistoryCatalog;
import dev.baton.protocol.Command;
import dev.baton.protocol.DeletePayloads;
import dev.baton.protocol.FormatVersions;
import dev.baton.protocol.LogEntry;
import dev.baton.protocol.Query;
import dev.baton.protocol.ResultCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void expiresBacklogAtTwiceTheStartsUntilCapacityIsSpare() {
    IntStream.range(0, 300).forEach(index -> finishTask("task-" + index));
    allowance = Allowance.UNLIMITED.withCpuRatio(1);

    advanceClock(HISTORY_RETENTION.plusMinutes(1));
    settle();
    assertThat(countRetainedTasks(300)).isEqualTo(300 - 64);

    IntStream.range(0, 32).forEach(index -> startWithDigest("new-" + index, DIGEST));
    assertThat(countRetainedTasks(300)).isEqualTo(300 - 128);

    allowance = Allowance.UNLIMITED;
    settle();
    assertThat(countRetainedTasks(300)).isZero();
  }

  @Test
  void findsStartOfAHashedId() {
    finishTask(TASK_ID);

    runFor(HISTORY_RETENTION.plusMinutes(10));

    assertThat(findStart(TASK_ID, DIGEST)).isEqualTo(RESULT_CODE_OK);
    assertThat(findStart(TASK_ID, "b".repeat(32))).isEqualTo(RESULT_CODE_TASK_NOT_FOUND);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 6})
  void remembersAndThenExpiresTheIdsOfAnOlderFormat(int format) {
    startShardInFormat(format);
    finishTask("removed");
    runFor(ID_RETENTION.multipliedBy(2));
    finishTask("expired");
    runFor(HISTORY_RETENTION.plusMinutes(10));
    finishTask("archived");
    assertThat(HistoryCatalog.readShardRecord(store).getFormatVersion()).isEqualTo(format);

    commonEntryFormat = FormatVersions.LOG_ENTRY;
    takeOver();
    finishTask("new");
    assertThat(queryTask("expired").getCode()).isEqualTo(RESULT_CODE_TASK_NOT_FOUND);
    assertThat(queryTask("archived").getCode()).isEqualTo(RESULT_CODE_OK);
    runFor(HISTORY_RETENTION.plusMinutes(10));

    for (String taskId : List.of("expired", "archived", "new")) {
      assertThat(startWithDigest(taskId, DIGEST)).isEqualTo(RESULT_CODE_DUPLICATE);
      assertThat(startWithDigest(taskId, "b".repeat(32))).isEqualTo(RESULT_CODE_TASK_ID_CONFLICT);
    }
    runFor(ID_RETENTION);
    assertThat(listIndexRecords()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsAnOperatorsOutcomeUntilTheIdExpires(boolean deletesPayloads) {
    startEffect(RecordingGateway.PLAIN);
    executeCommand(buildResolution(OUTCOME_NOT_APPLIED));
    changeState(TASK_ID, 1, TASK_STATE_COMPLETED);
    if (deletesPayloads) {
      executeCommand(
          Command.newBuilder().setDeletePayloads(DeletePayloads.newBuilder().setTaskId(TASK_ID)));
    }

    runFor(ID_RETENTION.minusMinutes(1));
    assertThat(listIndexRecords()).anyMatch(record -> record.contains("capture"));
    assertThat(startTask(TASK_ID)).isEqualTo(RESULT_CODE_DUPLICATE);

    runFor(Duration.ofMinutes(30));
    assertThat(listIndexRecords()).isEmpty();
  }

  private ResultCode findStart(String taskId, String digest) {
    return executeQuery(
            Query.newBuilder()
                .setFindStart(buildStart(taskId).setDigest(ByteString.copyFromUtf8(digest))))
        .getCode();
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

  private long countRetainedTasks(int taskCount) {
    return IntStream.range(0, taskCount)
        .filter(index -> queryTask("task-" + index).getCode() == RESULT_CODE_OK)
        .count();
  }
}
