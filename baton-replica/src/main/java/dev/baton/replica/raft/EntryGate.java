package dev.baton.replica.raft;

import dev.baton.core.apply.EntryView;
import dev.baton.core.port.MissingRecords;
import dev.baton.raft.Entry;
import dev.baton.replica.ReplicaListener;
import dev.baton.storage.log.EntryPayload;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes committed entries to the listener. While the archive is incomplete, an entry that reads a
 * missing record waits here with its successors, so that the executor's other shards continue.
 * Confined to the shard's executor.
 */
final class EntryGate {
  private final ReplicaListener listener;
  private final GuardedStore store;
  private final @Nullable ArchiveSource source;
  private final Executor executor;
  private final Consumer<Entry> applyListener;
  private final Queue<Entry> waitingEntries = new ArrayDeque<>();
  private @Nullable Runnable deferredEvent;

  /** {@code source} is null if the store is complete. */
  EntryGate(
      ReplicaListener listener,
      GuardedStore store,
      @Nullable ArchiveSource source,
      Executor executor,
      Consumer<Entry> applyListener) {
    this.listener = listener;
    this.store = store;
    this.source = source;
    this.executor = executor;
    this.applyListener = applyListener;
  }

  boolean hasWaitingEntries() {
    return !waitingEntries.isEmpty();
  }

  void submitEntry(Entry entry) {
    if (hasWaitingEntries()) {
      waitingEntries.add(entry);
      if (entry.payload() instanceof EntryPayload payload) {
        prefetchRecords(payload);
      }
    } else if (!tryApplyEntry(entry)) {
      waitingEntries.add(entry);
    }
  }

  /** Runs {@code event} once no entry waits, unless {@link #cancelDeferredEvent} comes first. */
  void runAfterEntries(Runnable event) {
    if (hasWaitingEntries()) {
      deferredEvent = event;
    } else {
      event.run();
    }
  }

  void cancelDeferredEvent() {
    deferredEvent = null;
  }

  /** Starts to fetch what a later entry will probably read. */
  void prefetchRecords(EntryPayload payload) {
    payload.consumeEntry(
        bytes -> {
          Collection<MissingRecords> records = listMissingRecords(new EntryView(bytes));
          if (source != null && !records.isEmpty()) {
            var _ = source.fetchRecords(records);
          }
        });
  }

  private void applyWaitingEntries() {
    while (hasWaitingEntries() && tryApplyEntry(waitingEntries.element())) {
      waitingEntries.remove();
    }
    Runnable event = deferredEvent;
    if (event != null) {
      deferredEvent = null;
      runAfterEntries(event);
    }
  }

  // Decompresses on the shard's executor, so that apply finds the bytes in its processor's cache.
  private boolean tryApplyEntry(Entry entry) {
    store.recordEntry(entry);
    boolean[] isApplied = {true};
    if (entry.payload() instanceof EntryPayload payload) {
      payload.consumeEntry(bytes -> isApplied[0] = tryApplyView(entry, new EntryView(bytes)));
    }
    if (isApplied[0]) {
      if (source != null) {
        source.getArchive().setAppliedIndex(entry.index());
      }
      applyListener.accept(entry);
    }
    return isApplied[0];
  }

  private boolean tryApplyView(Entry entry, EntryView view) {
    Collection<MissingRecords> records = listMissingRecords(view);
    if (source != null && !records.isEmpty()) {
      var _ =
          source.fetchRecords(records).thenRun(() -> executor.execute(this::applyWaitingEntries));
      return false;
    }
    listener.onEntryCommitted(entry.index(), entry.term(), view);
    return true;
  }

  private Collection<MissingRecords> listMissingRecords(EntryView view) {
    return source == null || source.getArchive().isComplete()
        ? List.of()
        : listener.listMissingRecords(view);
  }
}
