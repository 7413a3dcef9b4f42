package dev.baton.storage.store;

import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Enables the garbage collection of one column family's blob files only while they hold much
 * garbage. RocksDB selects files by age alone, and would keep rewriting retained payloads. A file
 * without any retained payload is deleted in either case.
 */
final class BlobCollectionPolicy {
  private static final double MAX_GARBAGE_RATIO = 0.2;

  private boolean collectionEnabled;

  synchronized void updateOptions(RocksDB database, ColumnFamilyHandle family)
      throws RocksDBException {
    long garbageBytes = database.getLongProperty(family, "rocksdb.live-blob-file-garbage-size");
    long totalBytes = database.getLongProperty(family, "rocksdb.live-blob-file-size");
    boolean hasExcessGarbage = garbageBytes > MAX_GARBAGE_RATIO * totalBytes;
    if (hasExcessGarbage != collectionEnabled) {
      database.setOptions(
          family,
          MutableColumnFamilyOptions.builder()
              .setEnableBlobGarbageCollection(hasExcessGarbage)
              .build());
      collectionEnabled = hasExcessGarbage;
    }
  }
}
