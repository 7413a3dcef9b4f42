/** Copies the log and the state from a peer while the replica's Raft node is stopped. */
@NullMarked
package dev.baton.journal.catchup;

import org.jspecify.annotations.NullMarked;
