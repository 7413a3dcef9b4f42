package dev.baton.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.TaskHeader;
import dev.baton.protocol.TaskProgress;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class HistoryReaderTest {
  private final InMemoryStateStore store = new InMemoryStateStore();
  private final ShardState state = new ShardState(store);
  private final Task task = createTask(1);

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void returnsEveryRangeOfSavedAndUnsavedEvents(int savedCount) {
    appendEvents(task, savedCount);
    appendEvents(createTask(2), 1);
    saveChanges();
    appendEvents(task, 3 - savedCount);
    var reader = new HistoryReader(state, task);

    for (int first = 0; first < 3; first++) {
      for (int end = first + 1; end <= 3; end++) {
        assertThat(reader.readEvents(first, end))
            .extracting(HistoryEvent::getSequence)
            .isEqualTo(IntStream.range(first, end).boxed().toList());
      }
    }
  }

  @Test
  void ignoresChangesAfterItsCreation() {
    appendEvents(task, 2);
    var reader = new HistoryReader(state, task);
    appendEvents(task, 1);
    saveChanges();

    assertThat(reader.readEvents(0, reader.getEventCount()))
        .extracting(HistoryEvent::getSequence)
        .containsExactly(0, 1);
  }

  @Test
  void rejectsIncompleteHistory() {
    appendEvents(task, 2);
    saveChanges();
    store.write(1, List.of(new Mutation(Keyspace.HISTORY, StateKeys.encodeEventKey(1, 0), null)));

    assertThatIllegalStateException()
        .isThrownBy(() -> new HistoryReader(state, task).readEvents(0, 2));
  }

  private Task createTask(long instance) {
    return state
        .getTasks()
        .createTask(
            TaskHeader.newBuilder().setTaskId("trip-" + instance).setInstance(instance).build(),
            TaskProgress.getDefaultInstance());
  }

  private void appendEvents(Task target, int count) {
    for (int index = 0; index < count; index++) {
      state.appendEvent(target, HistoryEvent.newBuilder());
    }
  }

  private void saveChanges() {
    state.finishEntry(1);
    state.saveChanges();
  }
}
