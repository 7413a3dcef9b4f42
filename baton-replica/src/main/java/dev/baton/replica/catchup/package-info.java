/** Copies the state from a peer, and then the finished histories. */
@NullMarked
package dev.baton.replica.catchup;

import org.jspecify.annotations.NullMarked;
