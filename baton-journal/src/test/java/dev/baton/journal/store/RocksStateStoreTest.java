package dev.baton.journal.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class RocksStateStoreTest {
  private static final byte[] KEY = {1};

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
            .mapToObj(key -> new Mutation(keyspace, new byte[] {(byte) key}, KEY))
            .toList());
    var keys = new ArrayList<Integer>();

    store.scan(
        keyspace,
        new byte[] {0x7f},
        new byte[] {(byte) 0xf0},
        (key, _) -> keys.add(Byte.toUnsignedInt(key[0])));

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

  @Test
  void throwsAfterClose() {
    store.close();

    assertThatThrownBy(() -> store.get(Keyspace.INDEX, KEY)).hasMessageContaining("is closed");
  }
}
