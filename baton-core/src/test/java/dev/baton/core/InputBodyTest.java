package dev.baton.core;

import static dev.baton.protocol.TaskState.TASK_STATE_SUSPENDED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.protocol.Command;
import dev.baton.protocol.GetTask;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.Limits;
import dev.baton.protocol.Query;
import dev.baton.protocol.StartTask;
import dev.baton.protocol.StepDefinition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InputBodyTest extends ShardFixture {
  private static final ByteString BODY = ByteString.copyFromUtf8("19.90");

  @BeforeEach
  void startPlan() {
    StartTask.Builder start = buildStart(TASK_ID);
    start.getSpecificationBuilder().setInput(ByteString.copyFromUtf8("[1,19.90]"));
    executeCommand(Command.newBuilder().setStartTask(start));
  }

  @Test
  void journalsTheBodyOnceButSendsAndShowsIt() {
    scheduleEffect(3, 5);

    assertThat(committedEntries).filteredOn(entry -> entry.toString().contains("19.90")).hasSize(1);
    assertThat(gateway.calls.getFirst().call().request().getBody()).isEqualTo(BODY);
    var read = GetTask.newBuilder().setTaskId(TASK_ID).setFirstSequence(1);
    HistoryEvent event = executeQuery(Query.newBuilder().setGetTask(read)).getTask().getEvents(0);
    assertThat(event.getStepScheduled().getDefinition().getRequest().getBody()).isEqualTo(BODY);
  }

  @Test
  void resendsTheSameBodyAfterATakeover() {
    scheduleEffect(3, 5);

    takeOver();

    assertThat(gateway.calls)
        .extracting(call -> call.call().request().getBody())
        .containsExactly(BODY, BODY);
  }

  @ParameterizedTest
  @CsvSource({"3,4", "5,5", "-1,5"})
  void suspendsTheTaskForAnInvalidRange(int offset, int length) {
    scheduleEffect(offset, length);

    assertThat(gateway.calls).isEmpty();
    assertThat(getSnapshot(TASK_ID).getSummary().getState()).isEqualTo(TASK_STATE_SUSPENDED);
  }

  @Test
  void countsRangesTowardTheHistoryLimit() {
    var input = ByteString.copyFromUtf8("1".repeat(Limits.MAX_PAYLOAD_BYTES));
    StartTask.Builder start = buildStart("large");
    start.getSpecificationBuilder().setInput(input);
    executeCommand(Command.newBuilder().setStartTask(start));
    StepDefinition.Builder step = buildEffect(RecordingGateway.DEDUPLICATING);
    step.getRequestBuilder().setBody(input).getBodyInInputBuilder().setLength(input.size());
    // With the input itself, the last of these bodies exceeds the limit.
    int stepCount = Math.toIntExact(Limits.MAX_HISTORY_BYTES / input.size() - 1);

    for (int index = 0; index < stepCount; index++) {
      scheduleStep("large", index, step.setName("step-" + index));
    }

    assertThat(gateway.calls).hasSize(stepCount - 1);
    assertThat(getSnapshot("large").getSummary().getState()).isEqualTo(TASK_STATE_SUSPENDED);
  }

  private void scheduleEffect(int offset, int length) {
    StepDefinition.Builder step = buildEffect(RecordingGateway.DEDUPLICATING);
    step.getRequestBuilder().getBodyInInputBuilder().setOffset(offset).setLength(length);
    scheduleStep(TASK_ID, 0, step);
  }
}
