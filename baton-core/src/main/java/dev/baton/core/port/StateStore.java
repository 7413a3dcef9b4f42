package dev.baton.core.port;

import java.util.List;

/**
 * One shard's sorted key-value state. The shard's thread writes, and any thread may read. After a
 * crash the store holds the result of a prefix of the writes. Every method throws an unchecked
 * exception once the store is closed or has detected corruption.
 */
public interface StateStore extends StateReader {
  /** Atomically applies, in order, the mutations of the log entries up to {@code appliedIndex}. */
  void write(long appliedIndex, List<Mutation> mutations);
}
