package dev.baton.storage.store;

import static dev.baton.storage.file.FileOperations.SECTOR_BYTES;
import static dev.baton.storage.store.ManifestRepair.BLOCK_BYTES;
import static dev.baton.storage.store.ManifestRepair.HEADER_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.protobuf.CodedOutputStream;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.state.StateKeys;
import dev.baton.protocol.HistoryEvent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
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
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Tears the append of a flush that crosses the end of the MANIFEST's first block. */
class TornManifestTest {
  private static final byte[] KEY = StateKeys.encodeEventKey(1, 0);

  /** A record for each column family, and a final one for the database. */
  private static final int FLUSH_RECORD_COUNT = Family.values().length + 1;

  private static final byte FULL_RECORD_TYPE = 1;
  private static final byte FIRST_FRAGMENT_TYPE = 2;
  private static final byte LAST_FRAGMENT_TYPE = 4;

  /** RocksDB skips a length-prefixed field whose unknown tag has bit 13 set. */
  private static final int IGNORED_FIELD_TAG = (1 << 13) + 1000;

  /** The tag and the length of a field of about one block, as varints. */
  private static final int IGNORED_FIELD_HEADER_BYTES = 5;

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
  @ValueSource(ints = {-20, 0, 3})
  void recoversIntactAppendAcrossBlockEnd(int remainingBytes) throws IOException {
    flushAcrossBlockEnd(/* recordIndex= */ 1, remainingBytes);

    assertRecoveredIndex(2);
  }

  @ParameterizedTest
  @EnumSource(Tear.class)
  void recoversEveryKeyspaceAtPreviousFlush(Tear tear) throws IOException {
    for (int recordIndex = 1; recordIndex < FLUSH_RECORD_COUNT; recordIndex++) {
      // The block ends within a record, between two, or with padding.
      for (int remainingBytes : List.of(-20, 0, 3)) {
        int tornOffset = flushAcrossBlockEnd(recordIndex, remainingBytes);
        Files.write(
            findManifest(), tear.tearAppend(Files.readAllBytes(findManifest()), tornOffset));

        assertRecoveredIndex(1);
      }
    }
  }

  @Test
  void reportsKeyspacesAtDifferentFlushesAsCorruption() throws IOException, RocksDBException {
    int tornOffset = flushAcrossBlockEnd(/* recordIndex= */ 1, /* remainingBytes= */ 0);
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

  private void assertRecoveredIndex(int expectedIndex) {
    try (RocksStateStore store = openStore()) {
      assertThat(store.getAppliedIndex()).isEqualTo(expectedIndex);
      for (Keyspace keyspace : Keyspace.values()) {
        assertThat(store.get(keyspace, KEY))
            .as("%s", keyspace)
            .isEqualTo(createValue(expectedIndex));
      }
    }
  }

  /**
   * Writes a new store, and moves the append of its second flush so that {@code remainingBytes} of
   * the block remain after {@code recordIndex} records. Returns the new offset of the append.
   *
   * <p>The records differ in size, and RocksDB orders them by a hash of memory addresses. So their
   * offsets are known only after the flush.
   */
  private int flushAcrossBlockEnd(int recordIndex, int remainingBytes) throws IOException {
    int appendOffset = flushTwoEntries();
    byte[] original = Files.readAllBytes(findManifest());
    List<Integer> recordOffsets =
        Stream.iterate(
                appendOffset,
                offset -> offset < original.length,
                offset -> ManifestRepair.getRecordEnd(original, offset))
            .toList();
    assertThat(recordOffsets).hasSize(FLUSH_RECORD_COUNT);
    int paddingBytes = BLOCK_BYTES - remainingBytes - recordOffsets.get(recordIndex);

    ByteBuffer manifest = ByteBuffer.allocate(2 * BLOCK_BYTES);
    manifest.put(original, 0, appendOffset);
    appendPayload(manifest, createIgnoredField(paddingBytes - HEADER_BYTES));
    for (int offset : recordOffsets) {
      appendPayload(
          manifest,
          Arrays.copyOfRange(
              original, offset + HEADER_BYTES, ManifestRepair.getRecordEnd(original, offset)));
    }
    Files.write(findManifest(), Arrays.copyOf(manifest.array(), manifest.position()));
    return appendOffset + paddingBytes;
  }

  private static byte[] createIgnoredField(int sizeBytes) throws IOException {
    byte[] field = new byte[sizeBytes];
    CodedOutputStream output = CodedOutputStream.newInstance(field);
    output.writeUInt32NoTag(IGNORED_FIELD_TAG);
    output.writeByteArrayNoTag(new byte[sizeBytes - IGNORED_FIELD_HEADER_BYTES]);
    output.checkNoSpaceLeft();
    return field;
  }

  /** Pads the block or fragments {@code payload} at the end of a block, as RocksDB does. */
  private static void appendPayload(ByteBuffer manifest, byte[] payload) {
    int remainingBytes = BLOCK_BYTES - manifest.position() % BLOCK_BYTES;
    int capacityBytes = remainingBytes - HEADER_BYTES;
    if (capacityBytes < 0) {
      appendRecord(manifest.put(new byte[remainingBytes]), FULL_RECORD_TYPE, payload);
    } else if (payload.length <= capacityBytes) {
      appendRecord(manifest, FULL_RECORD_TYPE, payload);
    } else {
      appendRecord(manifest, FIRST_FRAGMENT_TYPE, Arrays.copyOf(payload, capacityBytes));
      appendRecord(
          manifest, LAST_FRAGMENT_TYPE, Arrays.copyOfRange(payload, capacityBytes, payload.length));
    }
  }

  private static void appendRecord(ByteBuffer manifest, byte type, byte[] payload) {
    byte[] record = new byte[HEADER_BYTES + payload.length];
    ByteBuffer buffer = ByteBuffer.wrap(record).order(ByteOrder.LITTLE_ENDIAN);
    buffer.putInt(0).putChar((char) payload.length).put(type).put(payload);
    buffer.putInt(0, ManifestRepair.computeChecksum(record, 0));
    manifest.put(record);
  }

  /** Writes a new store, and returns the offset of the second flush in its MANIFEST. */
  private int flushTwoEntries() throws IOException {
    MoreFiles.deleteDirectoryContents(directory);
    try (RocksStateStore store = openStore()) {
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

  private RocksStateStore openStore() {
    return new RocksStateStore(directory, resources, _ -> {});
  }

  private Path findManifest() throws IOException {
    return directory.resolve(Files.readString(directory.resolve("CURRENT"), UTF_8).strip());
  }
}
