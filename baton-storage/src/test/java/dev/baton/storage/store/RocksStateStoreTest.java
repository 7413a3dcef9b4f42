package dev.baton.storage.store;

import static dev.baton.storage.file.FileOperations.SECTOR_BYTES;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import dev.baton.core.apply.ApplyObserver;
import dev.baton.core.apply.StateMachine;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.state.ShardState;
import dev.baton.core.state.StateKeys;
import dev.baton.protocol.CancelTask;
import dev.baton.protocol.Command;
import dev.baton.protocol.DeletePayloads;
import dev.baton.protocol.FormatVersions;
import dev.baton.protocol.LogEntry;
import dev.baton.protocol.StartTask;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

class RocksStateStoreTest {
  private static final String LABEL = "customer-4711";
  private static final byte[] KEY = StateKeys.encodeEventKey(1, 0);

  @TempDir Path directory;
  private final StoreResources resources = new StoreResources();
  private RocksStateStore store;

  @BeforeEach
  void openStore() {
    store = new RocksStateStore(directory, resources, _ -> {});
  }

  @AfterEach
  void closeStore() {
    store.close();
    resources.close();
  }

  @Test
  void recoversFlushedPrefixInEveryKeyspace() {
    store.write(
        4,
        Stream.of(Keyspace.values())
            .map(keyspace -> new Mutation(keyspace, KEY, keyspace.name().getBytes(UTF_8)))
            .toList());
    store.flush();
    store.write(
        5,
        Stream.of(Keyspace.values()).map(keyspace -> new Mutation(keyspace, KEY, null)).toList());
    assertThat(store.get(Keyspace.LIVE, KEY)).isNull();

    store.close();
    openStore();

    assertThat(store.getAppliedIndex()).isEqualTo(4);
    for (Keyspace keyspace : Keyspace.values()) {
      assertThat(store.get(keyspace, KEY)).asString(UTF_8).isEqualTo(keyspace.name());
    }
  }

  @ParameterizedTest
  @EnumSource(Keyspace.class)
  void scansHalfOpenRangeInUnsignedOrder(Keyspace keyspace) {
    store.write(
        1,
        IntStream.of(0xf0, 0x80, 0x01, 0x7f)
            .mapToObj(key -> new Mutation(keyspace, encodeKey(key), KEY))
            .toList());
    var keys = new ArrayList<Integer>();

    store.scan(
        keyspace,
        encodeKey(0x7f),
        encodeKey(0xf0),
        (key, _) -> keys.add(Byte.toUnsignedInt(key[Long.BYTES - 1])));

    assertThat(keys).containsExactly(0x7f, 0x80);
  }

  @Test
  void doesNotReportUnknownColumnFamilyAsCorruption() throws RocksDBException {
    store.close();
    try (RocksDB database =
        RocksDB.open(
            resources.databaseOptions,
            directory.toString(),
            resources.selectColumnFamilies(),
            new ArrayList<>())) {
      database.createColumnFamily(new ColumnFamilyDescriptor(new byte[] {'x'})).close();
    }

    assertThatThrownBy(this::openStore)
        .isInstanceOfSatisfying(
            StoreException.class, failure -> assertThat(failure.isCorruption()).isFalse());
  }

  /** With sectorIndex=0, the whole append reads as zeros. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void dropsManifestAppendThatEndsInZeroSectors(int sectorIndex) throws IOException {
    int syncedBytes = flushTwoEntries();
    byte[] manifest = Files.readAllBytes(findManifest());
    int zeroOffset =
        Math.max(syncedBytes, (syncedBytes / SECTOR_BYTES + sectorIndex) * SECTOR_BYTES);
    assertThat(zeroOffset).isLessThan(manifest.length - SECTOR_BYTES);
    Arrays.fill(manifest, zeroOffset, manifest.length, (byte) 0);
    Files.write(findManifest(), manifest);

    openStore();

    assertThat(store.getAppliedIndex()).isEqualTo(1);
    assertThat(store.get(Keyspace.LIVE, KEY)).isEqualTo(KEY);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2 * SECTOR_BYTES})
  void reportsChangedManifestByteAsCorruption(int zeroTailBytes) throws IOException {
    int syncedBytes = flushTwoEntries();
    byte[] manifest = Files.readAllBytes(findManifest());
    manifest[syncedBytes - 1] ^= 1;
    Files.write(findManifest(), Arrays.copyOf(manifest, manifest.length + zeroTailBytes));

    assertThatThrownBy(this::openStore)
        .isInstanceOfSatisfying(
            StoreException.class, failure -> assertThat(failure.isCorruption()).isTrue());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void erasesLabelOfDeletedTaskFromEveryFile(boolean restarts)
      throws IOException, RocksDBException {
    store.eraseDeletedLabels();
    StartTask.Builder start = StartTask.newBuilder().setTaskId("task");
    start.getSpecificationBuilder().putLabels("customer", LABEL);
    applyAndFlush(Command.newBuilder().setStartTask(start));
    applyAndFlush(Command.newBuilder().setCancelTask(CancelTask.newBuilder().setTaskId("task")));
    assertThat(readTableRecords()).contains(LABEL);
    applyAndFlush(
        Command.newBuilder().setDeletePayloads(DeletePayloads.newBuilder().setTaskId("task")));
    if (restarts) {
      store.close();
      openStore();
    }

    store.eraseDeletedLabels();

    store.close();
    assertThat(readTableRecords())
        .doesNotContain(
            LABEL, new String(StateKeys.encodeSearchPrefix("customer=" + LABEL), ISO_8859_1));
  }

  private void applyAndFlush(Command.Builder command) {
    var state = new ShardState(store);
    long index = store.getAppliedIndex() + 1;
    new StateMachine("test", state, ApplyObserver.NONE)
        .applyEntry(
            index,
            1,
            LogEntry.newBuilder()
                .setFormatVersion(FormatVersions.LOG_ENTRY)
                .setSequence(index)
                .addCommands(command)
                .build());
    state.saveChanges();
    store.flush();
  }

  private String readTableRecords() throws IOException, RocksDBException {
    var text = new StringBuilder();
    for (Path file : MoreFiles.listFiles(directory)) {
      if (file.toString().endsWith(".sst")) {
        try (var options = new Options();
            var readOptions = new ReadOptions();
            var reader = new SstFileReader(options)) {
          reader.open(file.toString());
          try (var records = reader.newIterator(readOptions)) {
            for (records.seekToFirst(); records.isValid(); records.next()) {
              text.append(new String(Bytes.concat(records.key(), records.value()), ISO_8859_1));
            }
          }
        }
      }
    }
    return text.toString();
  }

  @Test
  void throwsAfterClose() {
    store.close();

    assertThatThrownBy(() -> store.get(Keyspace.INDEX, KEY)).hasMessageContaining("is closed");
  }

  /** Closes the store, and returns the size that the MANIFEST had after the first entry. */
  private int flushTwoEntries() throws IOException {
    store.write(1, List.of(new Mutation(Keyspace.LIVE, KEY, KEY)));
    store.flush();
    int syncedBytes = Math.toIntExact(Files.size(findManifest()));
    // The MANIFEST holds the first and last key of each file, so this append spans several sectors.
    byte[] longKey = "k".repeat(3 * SECTOR_BYTES).getBytes(UTF_8);
    store.write(2, List.of(new Mutation(Keyspace.INDEX, longKey, KEY)));
    store.flush();
    store.close();
    return syncedBytes;
  }

  private Path findManifest() throws IOException {
    return directory.resolve(Files.readString(directory.resolve("CURRENT")).strip());
  }

  private static byte[] encodeKey(int lastInstanceByte) {
    return StateKeys.encodeEventKey(lastInstanceByte, 0);
  }
}
