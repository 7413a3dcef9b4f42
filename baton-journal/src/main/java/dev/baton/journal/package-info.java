/** Raft groups, peer transport, state store, snapshots and rejoin. */
@NullMarked
package dev.baton.journal;

import org.jspecify.annotations.NullMarked;
