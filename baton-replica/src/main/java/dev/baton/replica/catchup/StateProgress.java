package dev.baton.replica.catchup;

import java.util.OptionalLong;

/** How much of the log a replica's store holds. Methods are thread-safe. */
@FunctionalInterface
public interface StateProgress {
  /**
   * Returns the index up to which the store's files make the peers' log entries dispensable. It is
   * empty until the state and the recent histories have been copied.
   */
  OptionalLong findStateIndex();
}
