package dev.baton.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.core.port.Keyspace;
import dev.baton.core.state.AttachmentTable.SignalMatch;
import dev.baton.protocol.SignalTask;
import dev.baton.protocol.TaskHeader;
import dev.baton.protocol.TaskProgress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class AttachmentTableTest {
  private final InMemoryStateStore store = new InMemoryStateStore();
  private ShardState state = new ShardState(store);
  private Task task =
      state
          .getTasks()
          .createTask(
              TaskHeader.newBuilder().setTaskId("trip").setInstance(1).build(),
              TaskProgress.getDefaultInstance());

  /** A task of formats 3 to 6 has no list. */
  @ParameterizedTest
  @CsvSource({"true,3,3,2", "true,12,3,6", "true,3,40,42", "false,3,3,5"})
  void matchesSignalsAndListsEveryRecord(
      boolean hasList, int signalCount, int outcomeCount, int expectedRecordCount) {
    if (hasList) {
      state
          .getTasks()
          .editProgress(task)
          .editMessage(progress -> progress.setAttachmentKeySuffixes(ByteString.EMPTY));
    }
    for (int index = 0; index < outcomeCount; index++) {
      state.getAttachments().putValue(task, StateKeys.encodeSavedOutcomeKey(1, index), new byte[1]);
    }
    state.getAttachments().deleteValue(task, StateKeys.encodeSavedOutcomeKey(1, 1));
    for (int index = 0; index < signalCount; index++) {
      assertThat(matchSignal(index, "first")).isEqualTo(SignalMatch.ABSENT);
      state.getAttachments().addSignal(task, buildSignal(index, "first"));
    }
    reloadState();

    for (int index = 0; index < signalCount; index++) {
      assertThat(matchSignal(index, "first")).isEqualTo(SignalMatch.SAME_VALUE);
      assertThat(matchSignal(index, "second")).isEqualTo(SignalMatch.OTHER_VALUE);
    }
    assertThat(listStoredKeys()).hasSize(expectedRecordCount);

    state.getAttachments().putValue(task, StateKeys.encodeSignalValueKey(1, 0), new byte[1]);
    List<byte[]> keys = state.getAttachments().listKeys(task);
    reloadState();
    assertThat(keys).containsExactlyInAnyOrderElementsOf(listStoredKeys());
  }

  private SignalMatch matchSignal(int index, String digest) {
    return state.getAttachments().matchSignal(task, buildSignal(index, digest));
  }

  private static SignalTask buildSignal(int index, String digest) {
    return SignalTask.newBuilder()
        .setName("approved")
        .setSignalId("id-" + index)
        .setDigest(ByteString.copyFromUtf8(digest))
        .build();
  }

  private void reloadState() {
    state.finishEntry(1);
    state.saveChanges();
    state = new ShardState(store);
    task = state.getTasks().findLiveTask("trip");
  }

  private List<byte[]> listStoredKeys() {
    List<byte[]> keys = new ArrayList<>();
    byte[] prefix = StateKeys.encodeAttachmentPrefix(1);
    store.scan(
        Keyspace.INDEX, prefix, StateKeys.computePrefixEnd(prefix), (key, value) -> keys.add(key));
    return keys;
  }
}
