package dev.baton.replica.raft;

import dev.baton.core.port.MissingRecords;
import dev.baton.storage.store.PartialArchive;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;

/** Supplies the missing records of a {@link PartialArchive}. Methods are thread-safe. */
public interface ArchiveSource {
  PartialArchive getArchive();

  /**
   * Completes once the archive has some of {@code records}, and usually all. It retries for as long
   * as the replica runs.
   */
  CompletableFuture<Void> fetchRecords(Collection<MissingRecords> records);
}
