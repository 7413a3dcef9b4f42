package dev.baton.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.state.StateKeys;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlobCollectionPolicyTest {
  private static final int TASK_COUNT = 60;
  private static final int EVENT_COUNT = 10;

  @TempDir Path directory;

  @Test
  void rewritesTheOldestBlobFileOnlyOnceMostPayloadsHaveExpired() throws IOException {
    try (var resources = new StoreResources();
        var store = new RocksStateStore(directory, resources, _ -> {})) {
      flushEvents(store, 0, 0, new byte[1000]);
      Path oldestFile =
          MoreFiles.listFiles(directory).stream()
              .filter(file -> file.toString().endsWith(".blob"))
              .findFirst()
              .orElseThrow();
      for (int instance = 1; instance < TASK_COUNT; instance++) {
        flushEvents(store, instance, 0, new byte[1000]);
      }
      assertThat(oldestFile).exists();

      for (int instance = 0; instance < TASK_COUNT; instance++) {
        flushEvents(store, instance, 1, null);
      }
      assertThat(oldestFile).doesNotExist();
      assertThat(store.get(Keyspace.HISTORY, StateKeys.encodeEventKey(0, 0))).hasSize(1000);
    }
  }

  /** Also extends the first task, so that the files overlap and compactions rewrite its keys. */
  private static void flushEvents(
      RocksStateStore store, int instance, int firstSequence, byte[] value) {
    List<Mutation> mutations = new ArrayList<>();
    mutations.add(
        new Mutation(Keyspace.HISTORY, StateKeys.encodeEventKey(0, EVENT_COUNT), new byte[1]));
    for (int sequence = firstSequence; sequence < EVENT_COUNT; sequence++) {
      mutations.add(
          new Mutation(Keyspace.HISTORY, StateKeys.encodeEventKey(instance, sequence), value));
    }
    store.write(1, mutations);
    store.flush();
  }
}
