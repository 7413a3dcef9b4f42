package dev.baton.replica.backup;

import dev.baton.storage.store.StoreCheckpoint;
import java.io.IOException;
import java.nio.file.Path;

/** The stores of one server. */
@FunctionalInterface
public interface BackupSource {
  /**
   * Creates {@code directory} with a checkpoint that holds every history of {@code shard}, and
   * every entry that was committed before this call. Blocks.
   */
  StoreCheckpoint createCheckpoint(int shard, Path directory) throws IOException;
}
