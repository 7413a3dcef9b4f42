/** Raft groups, peer transport, state store, snapshots and rejoin. */
@NullMarked
package dev.baton.replica;

import org.jspecify.annotations.NullMarked;
