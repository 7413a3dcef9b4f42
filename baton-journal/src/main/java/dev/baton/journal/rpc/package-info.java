/** Typed requests between the replicas of one shard. */
@NullMarked
package dev.baton.journal.rpc;

import org.jspecify.annotations.NullMarked;
