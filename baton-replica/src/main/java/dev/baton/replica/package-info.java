/** Runs each shard's Raft core on the storage and the transport, and catches up replicas. */
@NullMarked
package dev.baton.replica;

import org.jspecify.annotations.NullMarked;
