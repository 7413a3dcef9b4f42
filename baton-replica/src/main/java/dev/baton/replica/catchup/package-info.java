/**
 * Copies the log and the state from a peer: first what the replica needs to vote, then the finished
 * histories.
 */
@NullMarked
package dev.baton.replica.catchup;

import org.jspecify.annotations.NullMarked;
