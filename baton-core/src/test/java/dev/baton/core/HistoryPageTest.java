package dev.baton.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.protocol.Command;
import dev.baton.protocol.GetTask;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.Query;
import dev.baton.protocol.StartTask;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.TaskSnapshot;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryPageTest extends ShardFixture {
  private static final int BODY_BYTES = 100_000;
  private static final int PAGE_BYTES = 250_000;
  private static final int STEP_COUNT = 20;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsAndReturnsOnePageAtATime(boolean areBodiesInInput) {
    var body = ByteString.copyFrom(new byte[BODY_BYTES]);
    StartTask.Builder start = buildStart(TASK_ID);
    start.getSpecificationBuilder().setInput(body);
    executeCommand(Command.newBuilder().setStartTask(start));
    StepDefinition.Builder step = buildEffect(RecordingGateway.PLAIN);
    step.getRequestBuilder().setBody(body);
    if (areBodiesInInput) {
      step.getRequestBuilder().getBodyInInputBuilder().setLength(BODY_BYTES);
    }
    for (int index = 0; index < STEP_COUNT; index++) {
      scheduleStep(TASK_ID, index, step.setName("step-" + index));
      if (index == STEP_COUNT / 2) {
        shard.saveState();
      }
    }

    List<HistoryEvent> events = new ArrayList<>();
    while (events.size() <= STEP_COUNT) {
      observedStore.scannedHistoryBytes = 0;
      var read = GetTask.newBuilder().setTaskId(TASK_ID).setPageBytes(PAGE_BYTES);
      TaskSnapshot page =
          executeQuery(Query.newBuilder().setGetTask(read.setFirstSequence(events.size())))
              .getTask();
      events.addAll(page.getEventsList());

      assertThat(page.getEventsCount()).isBetween(1, 3);
      assertThat(page.getRemainingEventCount()).isEqualTo(1 + STEP_COUNT - events.size());
      assertThat(observedStore.scannedHistoryBytes).isLessThan(PAGE_BYTES + BODY_BYTES);
    }
    assertThat(events.equals(getSnapshot(TASK_ID).getEventsList())).isTrue();
  }

  @Test
  void omitsPayloadsOfSavedAndUnsavedEvents() {
    String taskId = "outlined";
    startTask(taskId);
    scheduleStep(taskId, 0, buildEffect(RecordingGateway.PLAIN));
    shard.saveState();
    scheduleStep(taskId, 1, buildEffect(RecordingGateway.PLAIN).setName("second"));
    TaskSnapshot.Builder expected = getSnapshot(taskId).toBuilder();
    for (int sequence = 1; sequence <= 2; sequence++) {
      expected
          .getEventsBuilder(sequence)
          .getStepScheduledBuilder()
          .getDefinitionBuilder()
          .getRequestBuilder()
          .clearBody();
    }

    var read = GetTask.newBuilder().setTaskId(taskId).setOmitPayloads(true);

    assertThat(executeQuery(Query.newBuilder().setGetTask(read)).getTask())
        .isEqualTo(expected.build())
        .isNotEqualTo(getSnapshot(taskId));
  }
}
