package dev.baton.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.port.StateReader;
import dev.baton.core.state.HistoryCatalog;
import dev.baton.core.state.StateKeys;
import dev.baton.protocol.EffectSummary;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartialIndexTest {

  private static final int KEY_COUNT = 120;
  private static final long TERM = 7;

  @TempDir Path directory;
  private final StoreResources resources = new StoreResources();

  /** The expected index after each log entry. The first is the checkpoint. */
  private final List<NavigableMap<byte[], byte[]>> versions = new ArrayList<>();

  private RocksStateStore store;
  private PartialIndex index;

  @BeforeEach
  void startImport() {
    store = new RocksStateStore(directory, resources, _ -> {});
    store.startImport(HistoryCatalog.getCursorAt(5), HistoryCatalog.getCursorAt(5));
    index = new PartialIndex(store, 1, TERM, List.of());
    versions.add(new TreeMap<>(Arrays::compareUnsigned));
  }

  @AfterEach
  void closeStore() {
    store.close();
    resources.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void readsCurrentValuesFromViewsOfAnyEarlierEntry(long seed) {
    var random = new Random(seed);
    for (int count = 0; count < KEY_COUNT; count++) {
      versions.getFirst().put(generateKey(random), new byte[] {0});
    }
    StateReader reader = index.createReader(range -> importPrefix(range, random));

    for (int count = 0; count < 60; count++) {
      writeEntry(random);
      byte[] key = generateKey(random);
      assertThat(reader.get(Keyspace.INDEX, key)).isEqualTo(versions.getLast().get(key));
      assertScanResult(reader, generateKey(random), 2);
    }
    byte[] firstKey = StateKeys.encodeAttachmentTag();
    KeyRange gap;
    while ((gap = index.findMissingRange(KeyRange.INDEX)) != null) {
      importPrefix(gap, random);
    }
    index.finishImport();

    assertScanResult(store, firstKey, Integer.MAX_VALUE);
    assertThat(store.getAppliedIndex()).isEqualTo(versions.size());
    assertThat(store.getAppliedTerm()).isEqualTo(TERM);
  }

  @Test
  void isIncompleteAfterRestart() {
    writeEntry(new Random(1));
    store.flush();

    store.close();
    store = new RocksStateStore(directory, resources, _ -> {});

    assertThat(store.getAppliedIndex()).isNegative();
  }

  @Test
  void checksAllHistoriesAfterImportOfConflict() {
    byte[] conflict = EffectSummary.newBuilder().setReason("late_success").build().toByteArray();

    index.importRange(
        KeyRange.INDEX,
        List.of(new Mutation(Keyspace.INDEX, StateKeys.encodeSavedOutcomeKey(1, 0), conflict)));

    assertThat(store.getBackfillCursor()).isEqualTo(HistoryCatalog.getCursorAt(0));
  }

  private void assertScanResult(StateReader reader, byte[] fromKey, int maxRecordCount) {
    byte[] toKey = index.isComplete() ? new byte[] {-1} : new byte[] {'Z'};
    var records = new ArrayList<String>();
    reader.scan(
        Keyspace.INDEX,
        fromKey,
        toKey,
        (key, value) -> records.add(formatRecord(key, value)) && records.size() < maxRecordCount);
    assertThat(records)
        .isEqualTo(
            versions.getLast().tailMap(fromKey).entrySet().stream()
                .limit(maxRecordCount)
                .map(record -> formatRecord(record.getKey(), record.getValue()))
                .toList());
  }

  private void writeEntry(Random random) {
    var version = new TreeMap<>(versions.getLast());
    var mutations = new ArrayList<Mutation>();
    for (int count = 0; count < 4; count++) {
      byte[] key = generateKey(random);
      byte[] value = random.nextBoolean() ? null : new byte[] {(byte) versions.size()};
      version.compute(key, (_, _) -> value);
      mutations.add(new Mutation(Keyspace.INDEX, key, value));
    }
    versions.add(version);
    index.write(versions.size(), TERM, mutations);
  }

  private void importPrefix(KeyRange range, Random random) {
    byte[] fromKey = range.fromKey().toByteArray();
    List<Mutation> records =
        versions
            .get(random.nextInt(versions.size()))
            .subMap(fromKey, range.toKey().toByteArray())
            .entrySet()
            .stream()
            .map(record -> new Mutation(Keyspace.INDEX, record.getKey(), record.getValue()))
            .toList();
    if (records.size() > 2) {
      index.importRange(KeyRange.forIndex(fromKey, records.get(2).key()), records.subList(0, 2));
    } else {
      index.importRange(range, records);
    }
  }

  /** Half of the keys are those of payloads, which have their own column family. */
  private static byte[] generateKey(Random random) {
    int instance = random.nextInt(KEY_COUNT);
    return random.nextBoolean()
        ? StateKeys.encodeSignalValueKey(instance, 0)
        : StateKeys.encodeSignalDigestKey(instance, "name", "id");
  }

  private static String formatRecord(byte[] key, byte[] value) {
    return HexFormat.of().formatHex(key) + "=" + HexFormat.of().formatHex(value);
  }
}
