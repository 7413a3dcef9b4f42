package dev.baton.benchmarks.datapath;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** Measures the files of a store that is closed. */
final class StoreSizes {
  static final String HISTORY_FILES = "history_files";

  private StoreSizes() {}

  /** Returns the bytes of each column family, and of {@link #HISTORY_FILES}. */
  static Map<String, Long> measureSizes(Path directory) throws IOException {
    var sizes = new TreeMap<String, Long>();
    for (Path file : MoreFiles.listFiles(directory)) {
      String name = file.getFileName().toString();
      if (name.endsWith(".sst") || name.startsWith("history")) {
        sizes.merge(
            name.endsWith(".sst") ? readFamilyName(file) : HISTORY_FILES,
            file.toFile().length(),
            Long::sum);
      }
    }
    return sizes;
  }

  private static String readFamilyName(Path file) throws IOException {
    try (var options = new Options();
        var reader = new SstFileReader(options)) {
      reader.open(file.toString());
      return new String(reader.getTableProperties().getColumnFamilyName(), UTF_8);
    } catch (RocksDBException e) {
      throw new IOException(e);
    }
  }
}
