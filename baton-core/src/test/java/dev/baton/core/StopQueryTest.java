package dev.baton.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.protocol.CancelTask;
import dev.baton.protocol.Command;
import dev.baton.protocol.GetStops;
import dev.baton.protocol.Query;
import dev.baton.protocol.StopPage;
import dev.baton.protocol.TaskHash;
import dev.baton.protocol.TaskState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Tests the queries by which a server learns which tasks have stopped. */
class StopQueryTest extends ShardFixture {
  private final List<StopPage> pages = new ArrayList<>();
  private long firstIndex;

  @BeforeEach
  void readFirstIndex() {
    startTask(TASK_ID);
    firstIndex =
        executeQuery(Query.newBuilder().setGetStops(GetStops.getDefaultInstance()))
            .getStops()
            .getLastIndex();
  }

  private void submitQuery(long afterIndex, boolean allowStale) {
    shard.submitQuery(
        Query.newBuilder()
            .setAllowStale(allowStale)
            .setGetStops(GetStops.newBuilder().setAfterIndex(afterIndex))
            .build(),
        result -> pages.add(result.getStops()));
  }

  @Test
  void holdsAStaleQueryUntilATaskStops() {
    submitQuery(firstIndex, true);
    sendSignal("a", "1");
    assertThat(pages).isEmpty();

    changeState(TASK_ID, 0, TaskState.TASK_STATE_SUSPENDED);
    shard.tick();
    submitQuery(pages.getFirst().getLastIndex(), true);

    assertThat(pages).hasSize(1);
    assertThat(pages.getFirst().getTaskSlotsList()).containsExactly(TaskHash.computeSlot(TASK_ID));
    assertThat(pages.getFirst().getHasGap()).isFalse();
  }

  @Test
  void answersAHeldQueryAtItsTimeoutAndKeepsALaterIndex() {
    submitQuery(firstIndex + 1_000, true);

    runFor(Duration.ofSeconds(1));

    assertThat(pages)
        .containsExactly(StopPage.newBuilder().setLastIndex(firstIndex + 1_000).build());
  }

  @Test
  void reportsAGapToAReaderThatIsAheadOfTheCommittedLog() {
    submitQuery(firstIndex + 1_000, false);

    assertThat(pages)
        .containsExactly(StopPage.newBuilder().setLastIndex(firstIndex).setHasGap(true).build());
  }

  @Test
  void reportsAGapForStopsBeforeTheLoadOfItsState() {
    terminateTask();
    shard.saveState();
    takeOver();

    submitQuery(firstIndex, true);

    assertThat(pages).singleElement().matches(StopPage::getHasGap);
  }

  @Test
  void reportsAGapForStopsBeyondItsCapacity() {
    for (int index = 0; index < 5_000; index++) {
      String taskId = "task-" + index;
      shard.submitCommand(
          Command.newBuilder().setStartTask(buildStart(taskId)).build(), result -> {});
      executeCommand(Command.newBuilder().setCancelTask(CancelTask.newBuilder().setTaskId(taskId)));
    }

    submitQuery(firstIndex, true);

    assertThat(pages).singleElement().matches(StopPage::getHasGap);
  }
}
