package dev.baton.storage.store;

import static dev.baton.storage.file.FileOperations.SECTOR_BYTES;
import static dev.baton.storage.store.ManifestRepair.BLOCK_BYTES;
import static dev.baton.storage.store.ManifestRepair.HEADER_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.state.StateKeys;
import dev.baton.protocol.HistoryEvent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Tears the append of a flush that crosses the end of the MANIFEST's first block. */
class TornManifestTest {
  private static final byte[] KEY = StateKeys.encodeEventKey(1, 0);
  private static final int INITIAL_PADDING_BYTES = 20_000;

  enum Tear {
    TRUNCATION_AT_BLOCK_END,
    ZEROS_AFTER_BLOCK_END,
    ZEROS_BEFORE_BLOCK_END,
    ZERO_SECTOR_BEFORE_BLOCK_END,
    ZERO_SECTOR_AFTER_BLOCK_END;

    byte[] tearAppend(byte[] manifest, int appendOffset) {
      switch (this) {
        case TRUNCATION_AT_BLOCK_END -> manifest = Arrays.copyOf(manifest, BLOCK_BYTES);
        case ZEROS_AFTER_BLOCK_END -> fillZeros(manifest, BLOCK_BYTES, manifest.length);
        case ZEROS_BEFORE_BLOCK_END -> fillZeros(manifest, appendOffset, BLOCK_BYTES);
        case ZERO_SECTOR_BEFORE_BLOCK_END ->
            fillZeros(manifest, Math.max(appendOffset, BLOCK_BYTES - SECTOR_BYTES), BLOCK_BYTES);
        case ZERO_SECTOR_AFTER_BLOCK_END ->
            fillZeros(manifest, BLOCK_BYTES, Math.min(manifest.length, BLOCK_BYTES + SECTOR_BYTES));
      }
      return manifest;
    }

    private static void fillZeros(byte[] manifest, int startOffset, int endOffset) {
      Arrays.fill(manifest, startOffset, endOffset, (byte) 0);
    }
  }

  @TempDir Path directory;
  private final StoreResources resources = new StoreResources();

  @AfterEach
  void closeResources() {
    resources.close();
  }

  @ParameterizedTest
  @EnumSource(Tear.class)
  void recoversEveryKeyspaceAtPreviousFlush(Tear tear) throws IOException {
    int appendOffset = flushTwoEntries(INITIAL_PADDING_BYTES);
    List<Integer> recordOffsets = listRecordOffsets(appendOffset);
    assertThat(recordOffsets).hasSizeGreaterThan(Keyspace.values().length);

    for (int recordOffset : recordOffsets.subList(1, recordOffsets.size())) {
      // The block ends within a record, between two, or with padding.
      for (int remainingBytes : List.of(-20, 0, 3)) {
        int tornOffset =
            flushTwoEntries(INITIAL_PADDING_BYTES + BLOCK_BYTES - recordOffset - remainingBytes);
        assertThat(tornOffset - appendOffset)
            .isEqualTo(BLOCK_BYTES - recordOffset - remainingBytes);
        Files.write(
            findManifest(), tear.tearAppend(Files.readAllBytes(findManifest()), tornOffset));

        try (RocksStateStore store = openStore()) {
          assertThat(store.getAppliedIndex()).isEqualTo(1);
          for (Keyspace keyspace : Keyspace.values()) {
            assertThat(store.get(keyspace, KEY)).as("%s", keyspace).isEqualTo(createValue(1));
          }
        }
      }
    }
  }

  @Test
  void reportsKeyspacesAtDifferentFlushesAsCorruption() throws IOException, RocksDBException {
    int appendOffset = flushTwoEntries(INITIAL_PADDING_BYTES);
    int secondRecordOffset = listRecordOffsets(appendOffset).get(1);
    int tornOffset = flushTwoEntries(INITIAL_PADDING_BYTES + BLOCK_BYTES - secondRecordOffset);
    Files.write(
        findManifest(),
        Tear.ZEROS_BEFORE_BLOCK_END.tearAppend(Files.readAllBytes(findManifest()), tornOffset));
    // RocksDB alone skips the zeros, and saves the rest of the flush in a new MANIFEST.
    RocksDB.open(
            resources.databaseOptions,
            directory.toString(),
            resources.selectColumnFamilies(),
            new ArrayList<>())
        .close();

    assertThatThrownBy(this::openStore)
        .hasMessageContaining("different flushes")
        .isInstanceOfSatisfying(
            StoreException.class, failure -> assertThat(failure.isCorruption()).isTrue());
  }

  /**
   * Writes a new store, and returns the offset of the second flush in its MANIFEST. That offset
   * grows with {@code paddingBytes}, because the MANIFEST holds the first key of each file.
   */
  private int flushTwoEntries(int paddingBytes) throws IOException {
    MoreFiles.deleteDirectoryContents(directory);
    try (RocksStateStore store = openStore()) {
      store.importValues(List.of(new Mutation(Keyspace.LIVE, new byte[paddingBytes], new byte[0])));
      flushEntry(store, 1);
      int appendOffset = Math.toIntExact(Files.size(findManifest()));
      flushEntry(store, 2);
      return appendOffset;
    }
  }

  private static void flushEntry(RocksStateStore store, int index) {
    store.write(
        index,
        Stream.of(Keyspace.values())
            .map(keyspace -> new Mutation(keyspace, KEY, createValue(index)))
            .toList());
    store.flush();
  }

  private static byte[] createValue(int index) {
    return HistoryEvent.newBuilder().setTimeMillis(index).build().toByteArray();
  }

  private List<Integer> listRecordOffsets(int startOffset) throws IOException {
    byte[] manifest = Files.readAllBytes(findManifest());
    return Stream.iterate(
            startOffset,
            offset -> offset + HEADER_BYTES <= manifest.length,
            offset -> ManifestRepair.getRecordEnd(manifest, offset))
        .toList();
  }

  private RocksStateStore openStore() {
    return new RocksStateStore(directory, resources, _ -> {});
  }

  private Path findManifest() throws IOException {
    return directory.resolve(Files.readString(directory.resolve("CURRENT"), UTF_8).strip());
  }
}
