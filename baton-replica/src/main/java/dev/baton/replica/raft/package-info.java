/** Runs the Raft core on the shared log, the state store and the peer transport. */
@NullMarked
package dev.baton.replica.raft;

import org.jspecify.annotations.NullMarked;
