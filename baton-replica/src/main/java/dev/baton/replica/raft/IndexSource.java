package dev.baton.replica.raft;

import dev.baton.raft.Entry;
import dev.baton.storage.store.PartialIndex;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Supplies the missing parts of a {@link PartialIndex}. Methods are thread-safe. */
public interface IndexSource extends PartialIndex.Fetcher {

  PartialIndex getIndex();

  /** Returns whether the index is complete, or a peer that can supply it has answered recently. */
  boolean isResponsive();

  /** Imports what the apply of {@code entries} will probably read. Fails once the replica stops. */
  CompletableFuture<Void> fetchReads(List<Entry> entries);
}
