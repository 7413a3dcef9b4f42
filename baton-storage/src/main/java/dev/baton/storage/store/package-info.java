/** The shards' state in RocksDB, with the Raft log as its write-ahead log. */
@NullMarked
package dev.baton.storage.store;

import org.jspecify.annotations.NullMarked;
