package dev.baton.simulation.raft;

import dev.baton.core.state.InMemoryStateStore;
import dev.baton.raft.Entry;
import dev.baton.raft.Event;

/** The state machine on one run of a replica. It is called on the server's Raft thread. */
public interface ReplicaApplication {
  /** Ignores every entry. */
  ReplicaApplication NONE = new ReplicaApplication() {};

  /** Precedes the entries that follow {@code state}. */
  default void loadState(SavedState state) {}

  /** Called when the replica stops or becomes a witness. */
  default void unloadState() {}

  default void applyEntry(Entry entry) {}

  /** Returns the applied state, which may lag behind {@code deliveredIndex}. */
  default SavedState saveState(long deliveredIndex) {
    return new SavedState(deliveredIndex, new InMemoryStateStore());
  }

  /** Follows the delivery of the entries that {@code event} reports. */
  default void handleEvent(Event event) {}

  /** Returns whether a replica that leads may be asked to change the voters. */
  default boolean canChangeVoters() {
    return true;
  }
}
