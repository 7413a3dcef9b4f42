package dev.baton.raft;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Supplies the entries for a peer from memory, or has the caller read them from its disk. */
final class EntryLoader {
  private final ServerContext server;
  private final int shard;
  private final ReplicaLog log;

  /** The age of each open request, by its first index. */
  private final Map<Long, Stopwatch> requestAges = new HashMap<>();

  /** The caller's answers, by their first index. They are kept until the end of the next poll. */
  private final Map<Long, List<Entry>> loadedEntries = new HashMap<>();

  EntryLoader(ServerContext server, int shard, ReplicaLog log) {
    this.server = server;
    this.shard = shard;
    this.log = log;
  }

  /**
   * Returns one message's entries from {@code firstIndex} on, or none while they are being read.
   */
  List<Entry> readEntries(String peerName, long firstIndex, long lastIndex, long maxBytes) {
    if (firstIndex >= log.getFirstCachedIndex()) {
      return log.listCachedEntries(firstIndex, lastIndex, maxBytes);
    }
    // The log may have been truncated since the caller read them.
    List<Entry> entries =
        loadedEntries.getOrDefault(firstIndex, List.of()).stream()
            .takeWhile(
                entry -> entry.index() <= lastIndex && log.containsPosition(entry.getPosition()))
            .toList();
    requestAges.values().removeIf(age -> age.hasReached(server.options.retryIntervalMillis()));
    if (entries.isEmpty() && !requestAges.containsKey(firstIndex)) {
      requestAges.put(firstIndex, Stopwatch.createStarted(server));
      long lastStoredIndex = Math.min(lastIndex, log.getFirstCachedIndex() - 1);
      server.events.add(
          new Event.EntriesRequested(shard, peerName, firstIndex, lastStoredIndex, maxBytes));
    }
    return entries;
  }

  void acceptEntries(List<Entry> entries) {
    if (!entries.isEmpty()) {
      requestAges.remove(entries.getFirst().index());
      loadedEntries.put(entries.getFirst().index(), List.copyOf(entries));
    }
  }

  void discardLoadedEntries() {
    loadedEntries.clear();
  }
}
