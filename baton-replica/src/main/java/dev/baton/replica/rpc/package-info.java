/** Typed requests between the replicas of one shard. */
@NullMarked
package dev.baton.replica.rpc;

import org.jspecify.annotations.NullMarked;
