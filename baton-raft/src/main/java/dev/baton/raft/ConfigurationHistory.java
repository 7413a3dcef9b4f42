package dev.baton.raft;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The configurations of a log from its snapshot on. */
final class ConfigurationHistory {
  /** The entries after the snapshot whose configuration differs from the one before, in order. */
  private final List<Entry> changes = new ArrayList<>();

  private Configuration snapshotConfiguration;

  ConfigurationHistory(Configuration snapshotConfiguration) {
    this.snapshotConfiguration = snapshotConfiguration;
  }

  Configuration getConfigurationAt(long index) {
    Entry change = findLastChange(index);
    return change == null ? snapshotConfiguration : (Configuration) change.payload();
  }

  /** Returns the index of the last change at or before {@code index}, or 0 if there is none. */
  long getLastChangeIndex(long index) {
    Entry change = findLastChange(index);
    return change == null ? 0 : change.index();
  }

  List<Entry> listChangesAfter(long index) {
    return changes.stream().filter(change -> change.index() > index).toList();
  }

  void recordEntry(Entry entry) {
    if (entry.payload() instanceof Configuration configuration
        && !configuration.equals(getConfigurationAt(entry.index()))) {
      changes.add(entry);
    }
  }

  void truncateSuffix(long lastRetainedIndex) {
    changes.removeIf(change -> change.index() > lastRetainedIndex);
  }

  void truncatePrefix(long snapshotIndex) {
    snapshotConfiguration = getConfigurationAt(snapshotIndex);
    changes.removeIf(change -> change.index() <= snapshotIndex);
  }

  private @Nullable Entry findLastChange(long index) {
    for (int i = changes.size() - 1; i >= 0; i--) {
      if (changes.get(i).index() <= index) {
        return changes.get(i);
      }
    }
    return null;
  }
}
