package dev.baton.simulation.raft;

import dev.baton.core.state.InMemoryStateStore;

/** A copy of a store that includes the entries up to {@code index}. Nothing may write to it. */
public record SavedState(long index, InMemoryStateStore store) {}
