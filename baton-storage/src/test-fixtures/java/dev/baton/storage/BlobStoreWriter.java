package dev.baton.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import dev.baton.core.port.Mutation;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/** Writes the store of data directory formats 4 and 5, which has its events in blob files. */
public final class BlobStoreWriter {
  private static final List<String> FAMILY_NAMES = List.of("default", "LIVE", "INDEX", "HISTORY");

  private BlobStoreWriter() {}

  public static void writeStore(Path directory, long appliedIndex, List<Mutation> puts)
      throws RocksDBException {
    var handles = new ArrayList<ColumnFamilyHandle>();
    try (var options =
            new DBOptions().setCreateIfMissing(true).setCreateMissingColumnFamilies(true);
        var familyOptions =
            new ColumnFamilyOptions().setCompressionType(CompressionType.NO_COMPRESSION);
        var historyOptions =
            new ColumnFamilyOptions(familyOptions).setEnableBlobFiles(true).setMinBlobSize(256);
        var writeOptions = new WriteOptions().setDisableWAL(true);
        var flushOptions = new FlushOptions();
        RocksDB database =
            RocksDB.open(
                options,
                directory.toString(),
                FAMILY_NAMES.stream()
                    .map(
                        name ->
                            new ColumnFamilyDescriptor(
                                name.getBytes(UTF_8),
                                name.equals("HISTORY") ? historyOptions : familyOptions))
                    .toList(),
                handles)) {
      for (Mutation put : puts) {
        ColumnFamilyHandle handle = handles.get(FAMILY_NAMES.indexOf(put.keyspace().name()));
        database.put(handle, writeOptions, put.key(), put.value());
      }
      database.put(writeOptions, "applied_index".getBytes(UTF_8), Longs.toByteArray(appliedIndex));
      database.flush(flushOptions, handles);
    }
  }
}
