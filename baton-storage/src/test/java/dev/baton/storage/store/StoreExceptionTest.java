package dev.baton.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

class StoreExceptionTest {
  @ParameterizedTest
  @CsvSource({
    "While pread offset 0 len 53: /data/000009.sst: Input/output error, true",
    "While reading file sequentially: /data/MANIFEST-000005: Input/output error, true",
    "While open a file for random read: /data/000009.sst: Too many open files, false",
    "While fdatasync: /already/000009.sst: Input/output error, false",
    "While appending to file: /data/000009.sst: No space left on device, false"
  })
  void reportsOnlyUnreadableFileAsCorruption(String message, boolean expected) {
    var status = new Status(Status.Code.IOError, Status.SubCode.None, message);

    var failure = new StoreException(Path.of("data"), new RocksDBException(message, status));

    assertThat(failure.isCorruption()).isEqualTo(expected);
  }
}
