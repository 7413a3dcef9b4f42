package dev.baton.storage.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.rocksdb.RocksDB;

/** The column families of a shard's database. */
enum Family {
  /** The applied index, cursors and the end of the history files. */
  DEFAULT,
  LIVE,
  INDEX,
  /** The events of data directory formats 4 and 5, until {@link StoreMigration} has moved them. */
  HISTORY,
  /** The chunks of each task, and the garbage in each history file. A merge appends to a list. */
  CHUNKS,
  /** See {@link IndexPayloads}. */
  INDEX_PAYLOADS;

  byte[] encodeName() {
    return this == DEFAULT ? RocksDB.DEFAULT_COLUMN_FAMILY : name().getBytes(UTF_8);
  }
}
