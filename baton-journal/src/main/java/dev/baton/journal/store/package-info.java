/** The shards' state in RocksDB, with the Raft log as its write-ahead log. */
@NullMarked
package dev.baton.journal.store;

import org.jspecify.annotations.NullMarked;
