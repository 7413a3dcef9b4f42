package dev.baton.simulation.raft;

import static java.util.Objects.requireNonNull;

import dev.baton.raft.Configuration;
import dev.baton.raft.Entry;
import dev.baton.raft.Snapshot;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Every entry that a store includes. It is immutable, and copies of a store share it. */
final class AppliedEntries {
  static final AppliedEntries EMPTY = new AppliedEntries(null, null, Snapshot.EMPTY, 0);

  /** What a real store saves of these entries. */
  final Snapshot descriptor;

  /** Covers all entries. */
  final long digest;

  private final @Nullable AppliedEntries previous;
  private final @Nullable Entry lastEntry;

  private AppliedEntries(
      @Nullable AppliedEntries previous,
      @Nullable Entry lastEntry,
      Snapshot descriptor,
      long digest) {
    this.previous = previous;
    this.lastEntry = lastEntry;
    this.descriptor = descriptor;
    this.digest = digest;
  }

  long getIndex() {
    return descriptor.position().index();
  }

  Entry getLastEntry() {
    return requireNonNull(lastEntry);
  }

  AppliedEntries withEntry(Entry entry) {
    Configuration configuration = descriptor.configuration();
    long payloadDigest;
    if (entry.payload() instanceof Configuration newConfiguration) {
      configuration = newConfiguration;
      payloadDigest = newConfiguration.hashCode();
    } else {
      payloadDigest = System.identityHashCode(entry.payload());
    }
    return new AppliedEntries(
        this,
        entry,
        new Snapshot(entry.getPosition(), configuration, entry.index()),
        (digest * 31 + entry.term()) * 1_000_000_007 + payloadDigest);
  }

  AppliedEntries getPrefix(long lastIndex) {
    AppliedEntries prefix = this;
    while (prefix.getIndex() > lastIndex) {
      prefix = requireNonNull(prefix.previous);
    }
    return prefix;
  }

  /** Returns the prefixes that end at the indexes from 1 on. */
  List<AppliedEntries> listPrefixes() {
    var prefixes = new ArrayList<AppliedEntries>();
    for (AppliedEntries prefix = this; prefix.previous != null; prefix = prefix.previous) {
      prefixes.add(prefix);
    }
    return prefixes.reversed();
  }
}
