package dev.baton.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.protocol.HistoryEvent;
import dev.baton.protocol.TaskHeader;
import java.util.ArrayList;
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
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void returnsEveryRangeOfSavedAndUnsavedEvents(int savedCount) {
    appendEvents(task, savedCount);
    appendEvents(createTask(2), 1);
    saveChanges();
    appendEvents(task, 5 - savedCount);
    var reader = new HistoryReader(store, task);

    for (int first = 0; first < 5; first++) {
      for (int end = first + 1; end <= 5; end++) {
        assertThat(reader.readEvents(first, end))
            .extracting(HistoryEvent::getSequence)
            .isEqualTo(IntStream.range(first, end).boxed().toList());
      }
    }
  }

  @Test
  void ignoresChangesAfterItsCreation() {
    appendEvents(task, 2);
    var reader = new HistoryReader(store, task);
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
        .isThrownBy(() -> new HistoryReader(store, task).readEvents(0, 2));
  }

  @Test
  void restartInTheMiddleOfAChunkDoesNotSplitIt() {
    appendEvents(task, 3);
    state.finishEntry(1);
    state.saveChanges();

    var restarted = new ShardState(store);
    Task reloaded = restarted.getTasks().findLiveTask(task.getId());
    restarted.appendEvent(reloaded, HistoryEvent.newBuilder());
    restarted.finishEntry(2);
    restarted.sealChunksAndSave();

    assertThat(listStoredKeys()).map(StateKeys::decodeEventSequence).containsExactly(0, 3);
    assertThat(new HistoryReader(store, reloaded).readEvents(0, 4))
        .extracting(HistoryEvent::getSequence)
        .containsExactly(0, 1, 2, 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 21, 22, 50})
  void listsTheKeyOfEveryStoredChunk(int chunkCount) {
    for (int index = 0; index < chunkCount; index++) {
      appendEvents(task, 3);
      saveChanges();
    }

    assertThat(EventChunks.listKeys(task))
        .containsAll(listStoredKeys())
        .hasSizeLessThan(3 * chunkCount);
  }

  private List<byte[]> listStoredKeys() {
    List<byte[]> keys = new ArrayList<>();
    store.scan(
        Keyspace.HISTORY,
        StateKeys.encodeEventKey(1, 0),
        StateKeys.encodeEventKey(2, 0),
        (key, value) -> keys.add(key));
    return keys;
  }

  private Task createTask(long instance) {
    return state
        .getTasks()
        .createTask(
            TaskHeader.newBuilder().setTaskId("trip-" + instance).setInstance(instance).build(), 1);
  }

  private void appendEvents(Task target, int count) {
    for (int index = 0; index < count; index++) {
      state.appendEvent(target, HistoryEvent.newBuilder());
    }
  }

  private void saveChanges() {
    state.finishEntry(1);
    state.sealChunksAndSave();
  }
}
