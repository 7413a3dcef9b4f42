/** Runs this server's replicas on shard threads, and connects them to the journal. */
@NullMarked
package dev.baton.server.shard;

import org.jspecify.annotations.NullMarked;
