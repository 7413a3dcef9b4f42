package dev.baton.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.protocol.GetTask;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.Query;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.TaskSnapshot;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A status read stays on the shard's thread only if it is short and needs no store access. */
class InlineQueryTest extends ShardFixture {
  @BeforeEach
  void saveFirstEvent() {
    startTask(TASK_ID);
    shard.saveState();
  }

  @Test
  void answersUnchangedTaskInline() {
    TaskSnapshot task = readStatus(1);

    assertThat(task.getSummary().getTaskId()).isEqualTo(TASK_ID);
    assertThat(task.getEventsList()).isEmpty();
    assertThat(readCount).isZero();
  }

  @Test
  void readsUnsavedEventInline() {
    scheduleStep(TASK_ID, 0, buildEffect("card"));

    assertThat(readStatus(1).getEventsList()).map(HistoryEvent::getSequence).containsExactly(1);
    assertThat(readCount).isZero();
  }

  @Test
  void readsSavedEventOnReadExecutor() {
    assertThat(readStatus(0).getEventsList()).map(HistoryEvent::getSequence).containsExactly(0);
    assertThat(readCount).isOne();
  }

  @Test
  void readsLargeEventOnReadExecutor() {
    StepDefinition.Builder effect = buildEffect("card");
    effect.getRequestBuilder().setBody(ByteString.copyFromUtf8("1".repeat(20_000)));
    scheduleStep(TASK_ID, 0, effect);

    assertThat(readStatus(1).getEventsList()).hasSize(1);
    assertThat(readCount).isOne();
  }

  private TaskSnapshot readStatus(int firstSequence) {
    readCount = 0;
    var read =
        GetTask.newBuilder()
            .setTaskId(TASK_ID)
            .setFirstSequence(firstSequence)
            .setOmitInputBodies(true);
    return executeQuery(Query.newBuilder().setGetTask(read)).getTask();
  }
}
