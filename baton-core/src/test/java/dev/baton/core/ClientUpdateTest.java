package dev.baton.core;

import static dev.baton.protocol.Outcome.OUTCOME_DECLINED;
import static dev.baton.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OK;
import static dev.baton.protocol.StepKind.STEP_KIND_UPDATE;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static dev.baton.protocol.TaskState.TASK_STATE_RUNNING;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.SendPermit;
import dev.baton.protocol.AttemptStatus;
import dev.baton.protocol.Attribution;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.ResolveEffect;
import dev.baton.protocol.RunIds;
import dev.baton.protocol.SignalTask;
import dev.baton.protocol.StateChanged;
import dev.baton.protocol.StepId;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.TaskUpdate;
import dev.baton.protocol.UpdateAnswered;
import dev.baton.protocol.UpdateReply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Tests the commits of clients' updates, and the records that a task's runs share. */
class ClientUpdateTest extends ShardFixture {
  private static final UpdateReply REPLY =
      UpdateReply.newBuilder().setValue(ByteString.copyFromUtf8("\"quote\"")).build();

  private final List<CommandResult> results = new ArrayList<>();

  @BeforeEach
  void startWaitingTask() {
    startTask(TASK_ID);
    scheduleWait();
  }

  private void scheduleWait() {
    scheduleStep(TASK_ID, 0, buildSignalWait("wait").setKind(STEP_KIND_UPDATE));
  }

  private void submitClientUpdate(String updateId, int waitMillis) {
    SignalTask.Builder update =
        SignalTask.newBuilder()
            .setTaskId(TASK_ID)
            .setIsUpdate(true)
            .setName("confirmed")
            .setSignalId(updateId)
            .setReplyWaitMillis(waitMillis);
    shard.submitCommand(Command.newBuilder().setSignalTask(update).build(), results::add);
    settle();
  }

  private TaskUpdate.Builder buildAnswer(String updateId) {
    return TaskUpdate.newBuilder()
        .setExecution(worker.getExecution(TASK_ID))
        .setFirstStepIndex(1)
        .addUpdateAnswers(
            UpdateAnswered.newBuilder().setName("confirmed").setUpdateId(updateId).setReply(REPLY));
  }

  private void continueTask(TaskUpdate.Builder update) {
    submitUpdate(
        update
            .setStateChange(
                StateChanged.newBuilder().setState(TASK_STATE_COMPLETED).setContinuesAsNewRun(true))
            .build());
    settle();
  }

  private void answerAndContinue(String updateId) {
    submitClientUpdate(updateId, 0);
    continueTask(buildAnswer(updateId));
    scheduleWait();
  }

  private int countIndexRecords() {
    shard.saveState();
    List<byte[]> keys = new ArrayList<>();
    store.scan(Keyspace.INDEX, new byte[] {'I'}, new byte[] {'K'}, (key, value) -> keys.add(key));
    return keys.size();
  }

  @Test
  void returnsTheAnswerAfterTwoCommitsAndNotBeforeItIsSaved() {
    int entryCount = committedEntries.size();
    submitClientUpdate("first", 10_000);
    submitUpdate(buildAnswer("first").build());
    proposeCommands();
    assertThat(results).isEmpty();

    commitEntries();

    assertThat(results).map(CommandResult::getUpdateReply).containsExactly(REPLY);
    assertThat(committedEntries).hasSize(entryCount + 2);
  }

  @Test
  void releasesAResultWithoutAnAnswerAfterASecondOrTheTerm() {
    submitClientUpdate("first", 10_000);
    runFor(Duration.ofSeconds(1));
    assertThat(results).hasSize(1);

    submitClientUpdate("second", 10_000);
    shard.stopLeading();

    assertThat(results)
        .hasSize(2)
        .allMatch(result -> result.getCode() == RESULT_CODE_OK && !result.hasUpdateReply());
  }

  @Test
  void eachRunTakesOnlyItsOwnRecordsWithItWhenItExpires() {
    answerAndContinue("first");
    answerAndContinue("second");
    runFor(HISTORY_RETENTION.dividedBy(2));
    answerAndContinue("third");
    takeOver();

    runFor(HISTORY_RETENTION.dividedBy(2).plusMinutes(5));
    submitClientUpdate("third", 0);
    assertThat(results.getLast().getUpdateReply()).isEqualTo(REPLY);
    assertThat(countIndexRecords()).isEqualTo(2);

    runFor(HISTORY_RETENTION);
    assertThat(countIndexRecords()).isZero();
    assertThat(getState()).isEqualTo(TASK_STATE_RUNNING);
    assertThat(startTask(TASK_ID)).isEqualTo(RESULT_CODE_DUPLICATE);
  }

  @Test
  void lateSuccessOfAnEarlierRunIsAConflictOfThatRun() {
    scheduleStep(TASK_ID, 1, buildEffect(RecordingGateway.PLAIN));
    RecordingGateway.Call call = gateway.calls.getLast();
    assertThat(call.permit().tryConsume()).isEqualTo(SendPermit.Decision.SEND);
    StepId step = StepId.newBuilder().setTaskId(TASK_ID).setInstance(1).setStepIndex(1).build();
    executeCommand(
        Command.newBuilder()
            .setResolveEffect(
                ResolveEffect.newBuilder()
                    .setStep(step)
                    .setResult(StepResult.newBuilder().setOutcome(OUTCOME_DECLINED))
                    .setAttribution(Attribution.newBuilder().setActor("operator"))));
    continueTask(
        TaskUpdate.newBuilder().setExecution(worker.getExecution(TASK_ID)).setFirstStepIndex(2));
    shard.saveState();

    call.completeWith(AttemptStatus.ATTEMPT_STATUS_SUCCEEDED);
    settle();

    assertThat(listEffects(/* conflicted= */ true)).hasSize(1);
    assertThat(
            getSnapshot(RunIds.formatRunId(TASK_ID, 1))
                .getEventsList()
                .getLast()
                .hasEffectConflicted())
        .isTrue();
    assertThat(getSnapshot(TASK_ID).getEventsCount()).isEqualTo(1);
  }
}
