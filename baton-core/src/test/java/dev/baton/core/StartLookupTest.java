package dev.baton.core;

import static dev.baton.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.baton.protocol.ResultCode.RESULT_CODE_NOT_LEADER;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OK;
import static dev.baton.protocol.TaskState.TASK_STATE_COMPLETED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.CancelTask;
import dev.baton.protocol.Command;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.LogEntry;
import dev.baton.protocol.ResultCode;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StartLookupTest extends ShardFixture {
  private final List<ResultCode> results = new ArrayList<>();

  @Test
  void appliesANewIdWithoutReadingTheStore() {
    submitStart();
    observedStore.readKeys.clear();
    settle();

    assertThat(results).containsExactly(RESULT_CODE_OK);
    assertThat(observedStore.readKeys).isEmpty();
  }

  @Test
  void recognizesAnIdThatOnlyTheStoreHas() {
    startTask(TASK_ID);
    changeState(TASK_ID, 0, TASK_STATE_COMPLETED);
    shard.saveState();

    assertThat(startTask(TASK_ID)).isEqualTo(RESULT_CODE_DUPLICATE);
  }

  @Test
  void recognizesATaskThatReachedTheStoreAfterTheLookup() {
    pendingReads = new ArrayDeque<>();
    submitStart();
    submitStart();
    Runnable secondLookup = pendingReads.removeLast();
    pendingReads.remove().run();
    proposeCommands();
    secondLookup.run();
    shard.submitCommand(
        Command.newBuilder().setCancelTask(CancelTask.newBuilder().setTaskId(TASK_ID)).build(),
        result -> {});
    proposeCommands();
    List<LogEntry> entries = takeProposedEntries();
    // The cancellation, and then the second start.
    List<Command> commands = entries.getLast().getCommandsList();
    assertThat(commands.getLast().getStartTask().hasUnusedUntilInstance()).isTrue();

    shard.stopLeading();
    commitEntry(entries.getFirst());
    commitUncheckedCommand(commands.getFirst().toBuilder());
    shard.saveState();
    commitUncheckedCommand(commands.getLast().toBuilder());

    assertThat(shard.buildSummary().getLiveTaskCount()).isZero();
  }

  @Test
  void proposesAStartWhoseLookupIsSlow() {
    pendingReads = new ArrayDeque<>();
    submitStart();
    settle();
    assertThat(results).isEmpty();

    runFor(Duration.ofMillis(20));
    assertThat(results).containsExactly(RESULT_CODE_OK);
  }

  @Test
  void refusesAStartWhoseLookupOutlastsTheTerm() {
    pendingReads = new ArrayDeque<>();
    submitStart();
    shard.stopLeading();

    assertThat(results).containsExactly(RESULT_CODE_NOT_LEADER);
  }

  private void submitStart() {
    shard.submitCommand(
        Command.newBuilder().setStartTask(buildStart(TASK_ID)).build(),
        (CommandResult result) -> results.add(result.getCode()));
  }
}
