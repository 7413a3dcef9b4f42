package dev.baton.storage.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Longs;
import dev.baton.core.port.EventRun;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.state.HistoryCatalog;
import dev.baton.core.state.StateKeys;
import dev.baton.core.state.StoredValues;
import dev.baton.protocol.HistoryEvent;
import dev.baton.storage.BlobStoreWriter;
import dev.baton.storage.format.SnapshotDescriptor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class HistoryStoreTest {
  private static final int TASK_COUNT = 12;

  enum Damage {
    FLIP,
    HEADER,
    TRUNCATE,
    DELETE
  }

  @TempDir Path directory;
  private final StoreResources resources = new StoreResources();
  private final List<StoreException> failures = new CopyOnWriteArrayList<>();
  private final Map<Long, StoreModel> modelsByIndex = new HashMap<>();

  /** The contents after the events that were appended behind each index. */
  private final Map<Long, StoreModel> appendedModelsByIndex = new HashMap<>();

  private StoreModel model = new StoreModel();
  private RocksStateStore store;
  private long flushedIndex;
  private BooleanSupplier hasCrashed = () -> false;

  @AfterEach
  void closeStore() {
    store.close();
    resources.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void matchesModelThroughRandomEditsCollectionsAndRestarts(long seed) throws IOException {
    var random = new Random(seed);
    openStore(new Disk());
    for (int step = 0; step < 60; step++) {
      var mutations = new ArrayList<Mutation>();
      for (int count = random.nextInt(12); count > 0; count--) {
        int instance = random.nextInt(4);
        int sequence = random.nextInt(5);
        switch (random.nextInt(12)) {
          case 0 -> mutations.addAll(model.listDeletions(instance));
          case 1 ->
              mutations.add(
                  new Mutation(
                      Keyspace.HISTORY, StateKeys.encodeEventKey(instance, sequence), null));
          case 2 -> mutations.add(model.createSignalValue(instance));
          default ->
              mutations.add(
                  model.createEvent(
                      instance, sequence, random.nextInt(40) == 0 ? 300_000 : random.nextInt(300)));
        }
      }
      writeMutations(mutations);
      switch (random.nextInt(10)) {
        case 0 -> store.flush();
        case 1 -> store.eraseDeletedPayloads();
        case 2 -> {
          store.flush();
          store.close();
          openStore(new Disk());
        }
        case 3 -> compressFiles();
        default -> {}
      }
      model.assertContents(store);
    }

    IntStream.range(0, 4).forEach(instance -> writeMutations(model.listDeletions(instance)));
    eraseDeletedPayloads();

    model.assertPayloadsInFiles(directory);
    assertThat(listHistoryFiles()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, TASK_COUNT - 3, TASK_COUNT})
  void erasesDeletedPayloadsFromEveryFile(int deletedTaskCount) throws IOException {
    openStore(new Disk());
    writeTasks(0);
    store.flush();
    writeTasks(1);
    model.assertContents(store);

    deleteTasks(0, deletedTaskCount);
    eraseDeletedPayloads();

    model.assertPayloadsInFiles(directory);
    model.assertContents(store);
  }

  @Test
  void readsAppendedEventsThroughWritesAndRestarts() throws IOException {
    var random = new Random(1);
    openStore(new Disk());

    // The last tasks outgrow the lists that the heap holds.
    for (int step = 0; step < 100; step++) {
      appendEvents(random.nextInt(TASK_COUNT), TASK_COUNT);
      assertEventsOfEachTask();
      if (random.nextInt(4) == 0) {
        writeMutations(List.of());
      }
      if (step == 80) {
        store.flush();
        store.close();
        openStore(new Disk());
      }
    }

    deleteTasks(0, TASK_COUNT);
    assertEventsOfEachTask();
    eraseDeletedPayloads();
    assertThat(listHistoryFiles()).isEmpty();
  }

  @Test
  void erasesBothCopiesOfEventsThatReplayAppendsAgain() throws IOException {
    openStore(new Disk());
    List<EventRun> runs = List.of(model.appendEvents(1, /* isTaskLive= */ true));
    store.appendEvents(runs);
    store.flush();
    store.close();
    openStore(new Disk());

    store.appendEvents(runs);

    assertEventsOfEachTask();
    deleteTasks(1, 2);
    eraseDeletedPayloads();
    assertThat(listHistoryFiles()).isEmpty();
  }

  @Test
  void repairsAppendedChunkThatDatabaseDoesNotListYet() throws IOException {
    openStore(new Disk());
    appendEvents(1, 2);
    damageFile(HistoryFiles.getPath(directory, 1), Damage.FLIP);
    assertThatThrownBy(this::assertEventsOfEachTask).isInstanceOf(UnreadableHistoryException.class);

    repairChunks();

    assertEventsOfEachTask();
  }

  @Test
  void retainsDeletedEventsForOpenView() throws IOException {
    openStore(new Disk());
    writeTasks(0);
    StoreModel viewModel = model.createCopy();
    try (StoreView view = store.openView()) {
      deleteTasks(0, TASK_COUNT);
      eraseDeletedPayloads();

      viewModel.assertContents(view);
    }

    store.eraseDeletedPayloads();
    model.assertPayloadsInFiles(directory);
  }

  @Test
  void deletesHistoryFileDespiteOpenIndexView() throws IOException {
    openStore(new Disk());
    writeTasks(0);
    Path file = listHistoryFiles().getFirst();

    try (var _ = store.openIndexView()) {
      deleteTasks(0, TASK_COUNT);
      eraseDeletedPayloads();

      assertThat(file).doesNotExist();
    }

    store.eraseDeletedPayloads();
    model.assertPayloadsInFiles(directory);
  }

  @Test
  void freesSpaceOfMostlyDeletedFileAtFlush() throws IOException {
    openStore(new Disk());
    writeTasks(0);
    long originalBytes = Files.size(listHistoryFiles().getFirst());

    deleteTasks(1, TASK_COUNT);
    store.flush();

    assertThat(Files.size(listHistoryFiles().getFirst())).isLessThan(originalBytes / 8);
    model.assertContents(store);
  }

  @Test
  void keepsOneCopyOfHistoryThatIsImportedAgain() throws IOException {
    openStore(new Disk());
    List<Mutation> tasks = createTasks(0);
    writeMutations(tasks);
    store.flush();
    long originalBytes = Files.size(listHistoryFiles().getFirst());

    store.importValues(tasks);
    store.flush();

    assertThat(listHistoryFiles())
        .singleElement()
        .satisfies(file -> assertThat(file).hasSize(originalBytes));
    model.assertContents(store);
  }

  @Test
  void readsOutlinesWithoutTouchingCorruptPayload() throws IOException {
    openStore(new Disk());
    writeMutations(List.of(model.createEvent(1, 0, 1000)));
    Path file = listHistoryFiles().getFirst();
    byte[] contents = Files.readAllBytes(file);
    contents[contents.length - 1] ^= 1;
    Files.write(file, contents);

    var outlines = new ArrayList<HistoryEvent>();
    store.scanOutlines(
        StateKeys.encodeEventKey(1, 0),
        StateKeys.encodeEventKey(2, 0),
        (_, outline) -> outlines.add(StoredValues.parseValue(HistoryEvent.parser(), outline)));

    assertThat(outlines)
        .singleElement()
        .extracting(event -> event.getStepCompleted().getAttemptCount())
        .isEqualTo(1);
    assertThatThrownBy(() -> store.get(Keyspace.HISTORY, StateKeys.encodeEventKey(1, 0)))
        .isInstanceOf(UnreadableHistoryException.class);
    assertThat(store.listDamagedChunks()).extracting(DamagedChunk::getInstance).containsExactly(1L);
  }

  @Test
  void compressesOldestFilesAndErasesPayloadsInThem() throws IOException {
    openStore(new Disk());
    writeTasks(0);
    store.flush();
    writeTasks(1);
    store.flush();
    long originalBytes = Files.size(HistoryFiles.getPath(directory, 1));
    long recentBytes = Files.size(HistoryFiles.getPath(directory, 2));

    assertThat(store.compressNextFile(recentBytes)).isTrue();
    assertThat(store.compressNextFile(recentBytes)).isFalse();

    assertThat(Files.size(HistoryFiles.getPath(directory, 1))).isLessThan(originalBytes / 2);
    assertThat(HistoryFiles.getPath(directory, 2)).hasSize(recentBytes);
    model.assertContents(store);
    deleteTasks(0, 1);
    eraseDeletedPayloads();
    model.assertContents(store);
    model.assertPayloadsInFiles(directory);
  }

  @ParameterizedTest
  @CsvSource({
    "false,FLIP",
    "true,FLIP",
    "false,HEADER",
    "true,HEADER",
    "false,TRUNCATE",
    "true,TRUNCATE",
    "false,DELETE"
  })
  void findsAndRepairsDamageWithoutLosingOtherFiles(boolean isCompressed, Damage damage)
      throws IOException {
    openStore(new Disk());
    writeTasks(0);
    store.flush();
    if (isCompressed) {
      compressFiles();
    }
    writeTasks(1);
    store.flush();
    store.close();
    damageFile(HistoryFiles.getPath(directory, 1), damage);
    openStore(new Disk());

    int batchCount = 1;
    while (store.scrubBatch(/* batchBytes= */ 100)) {
      batchCount++;
    }

    assertThat(batchCount).isGreaterThan(TASK_COUNT);
    assertThat(store.listDamagedChunks())
        .isNotEmpty()
        .allMatch(chunk -> chunk.getEndSequence() == 2);
    if (!isCompressed && damage == Damage.FLIP) {
      assertThat(store.listDamagedChunks()).hasSize(1);
    }
    repairChunks();
    assertThat(store.listDamagedChunks()).isEmpty();
    eraseDeletedPayloads();
    model.assertContents(store);
    deleteTasks(0, TASK_COUNT);
    eraseDeletedPayloads();
    assertThat(listHistoryFiles()).isEmpty();
    assertThat(failures).isEmpty();
  }

  /** Reading a directory fails in the kernel, as it does on a disk that reports EIO. */
  @Test
  void repairsFileWhoseReadsFail() throws IOException {
    openStore(new Disk());
    writeTasks(0);
    store.flush();
    compressFiles();
    writeTasks(1);
    store.flush();
    store.close();
    Path file = HistoryFiles.getPath(directory, 1);
    Files.delete(file);
    Files.createDirectory(file);
    openStore(new Disk());

    assertThatThrownBy(() -> model.assertContents(store))
        .isInstanceOf(UnreadableHistoryException.class)
        .cause()
        .isExactlyInstanceOf(IOException.class);
    assertThat(store.listDamagedChunks()).isNotEmpty();
    store.scrubBatch(Long.MAX_VALUE);
    repairChunks();

    assertThat(store.listDamagedChunks()).isEmpty();
    model.assertContents(store);
    assertThat(failures).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(Damage.class)
  void appendsReadableEventsIfNewestFileIsDamaged(Damage damage) throws Exception {
    openStore(new Disk());
    writeTasks(0);
    awaitAutomaticFlush();
    store.close();
    damageFile(HistoryFiles.getPath(directory, 1), damage);

    openStore(new Disk());
    writeTasks(1);
    assertThat(store.scrubBatch(Long.MAX_VALUE)).isFalse();
    assertThat(store.listDamagedChunks())
        .isNotEmpty()
        .allMatch(chunk -> chunk.getEndSequence() == 2);
    repairChunks();

    model.assertContents(store);
  }

  @Test
  void findsEveryChunkOfLostFileAfterOneRead() throws IOException {
    int taskCount = 5000;
    openStore(new Disk());
    writeMutations(
        IntStream.range(0, taskCount)
            .mapToObj(instance -> model.createEvent(instance, 0, 1))
            .toList());
    store.flush();
    damageFile(HistoryFiles.getPath(directory, 1), Damage.DELETE);
    assertThatThrownBy(() -> store.get(Keyspace.HISTORY, StateKeys.encodeEventKey(0, 0)))
        .isInstanceOf(UnreadableHistoryException.class);

    // The chunks exceed the number that the store records at once.
    for (int round = 0; round < 3; round++) {
      assertThat(store.hasKnownDamage()).isTrue();
      store.searchDamagedFiles();
      repairChunks();
    }

    assertThat(store.hasKnownDamage()).isFalse();
    model.assertContents(store);
  }

  @Test
  void importsOverDamagedChunkInParts() throws IOException {
    openStore(new Disk());
    List<Mutation> events = List.of(model.createEvent(1, 0, 100), model.createEvent(1, 1, 100));
    writeMutations(events);
    damageFile(HistoryFiles.getPath(directory, 1), Damage.FLIP);

    events.forEach(event -> store.importValues(List.of(event)));

    model.assertContents(store);
    assertThat(store.listDamagedChunks()).isEmpty();
  }

  @Test
  void restoresNoHistoryThatWasDeletedDuringItsCopy() throws IOException {
    openStore(new Disk());
    writeMutations(List.of(model.createEvent(1, 0, 100)));
    List<byte[]> events = model.listEvents(1);
    damageFile(HistoryFiles.getPath(directory, 1), Damage.FLIP);
    store.scrubBatch(Long.MAX_VALUE);
    DamagedChunk chunk = store.listDamagedChunks().getFirst();
    deleteTasks(1, 2);

    store.repairChunk(chunk, 0, events);
    store.importEvents(1, 0, events, /* isRetained= */ () -> false);

    model.assertContents(store);
  }

  @Test
  void readsNextExpiryInBackgroundIfIndexIsLarge() throws IOException {
    openStore(new Disk());
    writeCorruptIndexValue("task", /* sizeBytes= */ 33 << 20);
    byte[] queueKey = StateKeys.encodeExpiryKey(StateKeys.HISTORY_EXPIRY, 1, 1);
    store.write(2, List.of(new Mutation(Keyspace.INDEX, queueKey, "task".getBytes(UTF_8))));

    store.prefetchExpiries(HistoryCatalog.getCursorAt(0));

    await().until(() -> failures.stream().anyMatch(StoreException::isCorruption));
  }

  @Test
  void reportsCorruptDatabaseThatNoRequestReads() throws IOException {
    openStore(new Disk());
    writeCorruptIndexValue("task", /* sizeBytes= */ 100_000);

    assertThatThrownBy(() -> store.scrubBatch(Long.MAX_VALUE))
        .isInstanceOfSatisfying(
            StoreException.class, failure -> assertThat(failure.isCorruption()).isTrue());
  }

  @Test
  void syncsEventsBeforeFlushThatDatabaseStartsItself() throws Throwable {
    var disk = new CrashingDisk(directory, Integer.MAX_VALUE);
    openStore(disk);
    writeTasks(0);

    awaitAutomaticFlush();
    store.close();
    disk.cutPower(/* revertsDirectory= */ true);
    openStore(new Disk());

    model.assertContents(store);
  }

  @Test
  void commitsNoFlushAfterFailedSync() throws Throwable {
    var disk = new CrashingDisk(directory, Integer.MAX_VALUE);
    openStore(disk);
    writeTasks(0);

    disk.failNextOperation();

    assertThatThrownBy(store::flush).isInstanceOf(StoreException.class);
    assertThat(failures).isNotEmpty().noneMatch(StoreException::isCorruption);
    store.close();
    openStore(new Disk());
    assertThat(store.getAppliedIndex()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoversFromCrashAtEveryFileOperation(boolean revertsDirectory) throws Throwable {
    int crashCount =
        crashAtEveryOperation(
            revertsDirectory,
            () -> {},
            () -> {
              writeTasks(0);
              flushStore();
              writeTasks(1);
              appendEvents(0, TASK_COUNT);
              deleteTasks(0, 1);
              eraseDeletedPayloads();
              store.compressNextFile(/* uncompressedBytes= */ 0);
              deleteTasks(1, TASK_COUNT - 1);
              appendEvents(TASK_COUNT - 1, TASK_COUNT);
              flushStore();
              deleteTasks(TASK_COUNT - 1, TASK_COUNT);
              eraseDeletedPayloads();
            });

    assertThat(crashCount).isGreaterThan(120);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void migratesBlobStoreThroughCrashAtEveryFileOperation(boolean revertsDirectory)
      throws Throwable {
    int crashCount =
        crashAtEveryOperation(
            revertsDirectory,
            this::writeBlobStore,
            () -> {
              writeTasks(2);
              appendEvents(0, TASK_COUNT);
              deleteTasks(0, 2);
              model.assertContents(store);
              store.runMaintenance();
              model.assertContents(store);
              flushStore();
              deleteTasks(2, 3);
              finishMigration();
            });

    assertThat(crashCount).isGreaterThan(50);
    assertThat(MoreFiles.listFiles(directory)).noneMatch(file -> file.toString().endsWith(".blob"));
  }

  @Test
  void replacesOldEventThatWasAheadOfState() throws RocksDBException {
    BlobStoreWriter.writeStore(directory, 1, List.of(model.createEvent(1, 0, 1000)));
    openStore(new Disk());

    appendEvents(1, 2);

    assertEventsOfEachTask();
    finishMigration();
    assertEventsOfEachTask();
  }

  @Test
  void keepsViewCompleteWhileMigrationMovesItsEvents() throws RocksDBException, IOException {
    writeBlobStore();
    openStore(new Disk());
    StoreModel viewModel = model.createCopy();

    try (StoreView view = store.openView()) {
      deleteTasks(0, 2);
      finishMigration();
      eraseDeletedPayloads();

      viewModel.assertContents(view);
    }
    finishMigration();
    eraseDeletedPayloads();
    model.assertContents(store);
    model.assertPayloadsInFiles(directory);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void erasesAllHistoriesAtImport(boolean isMigrating) throws RocksDBException, IOException {
    if (isMigrating) {
      writeBlobStore();
    }
    openStore(new Disk());
    writeTasks(2);
    store.flush();
    compressFiles();
    writeTasks(3);
    IntStream.range(0, TASK_COUNT)
        .forEach(instance -> model.applyMutations(model.listDeletions(instance)));

    store.startImport(
        SnapshotDescriptor.getDefaultInstance(),
        /* deletesHistories= */ true,
        List.of(),
        new byte[1],
        new byte[1]);
    model.assertContents(store);
    // The peer has used the instance again.
    writeMutations(List.of(model.createEvent(1, 0, 100)));
    finishMigration();
    eraseDeletedPayloads();

    store.close();
    openStore(new Disk());
    model.assertContents(store);
    model.assertPayloadsInFiles(directory);
  }

  /** Returns the number of operations of {@code scenario}. */
  private int crashAtEveryOperation(boolean revertsDirectory, Executable setUp, Runnable scenario)
      throws Throwable {
    for (int operationCount = 0; ; operationCount++) {
      MoreFiles.deleteDirectoryContents(directory);
      model = new StoreModel();
      modelsByIndex.put(0L, model.createCopy());
      appendedModelsByIndex.clear();
      setUp.execute();
      flushedIndex = model.getAppliedIndex();
      var disk = new CrashingDisk(directory, operationCount);
      hasCrashed = disk::hasCrashed;
      try {
        openStore(disk);
        scenario.run();
      } catch (StoreException e) {
        assertThat(disk.hasCrashed()).as("%s is injected", e).isTrue();
      }
      if (store != null) {
        store.close();
      }
      disk.cutPower(revertsDirectory);

      openStore(new Disk());
      assertThat(store.getAppliedIndex()).isGreaterThanOrEqualTo(flushedIndex);
      StoreModel recovered = appendedModelsByIndex.get(store.getAppliedIndex());
      if (recovered == null || !recovered.hasContentsOf(store)) {
        recovered = modelsByIndex.get(store.getAppliedIndex());
      }
      recovered.assertContents(store);
      finishMigration();
      eraseDeletedPayloads();
      recovered.assertContents(store);
      recovered.assertPayloadsInFiles(directory);
      store.close();
      assertThat(failures).noneMatch(StoreException::isCorruption);
      if (!disk.hasCrashed()) {
        return operationCount;
      }
    }
  }

  private void writeBlobStore() throws RocksDBException {
    var mutations = new ArrayList<>(createTasks(0));
    mutations.addAll(createTasks(1));
    recordMutations(mutations);
    BlobStoreWriter.writeStore(directory, model.getAppliedIndex(), mutations);
  }

  private void awaitAutomaticFlush() {
    // The second write finds the write buffer full.
    store.importValues(List.of(new Mutation(Keyspace.LIVE, new byte[1], new byte[33 << 20])));
    store.importValues(List.of(new Mutation(Keyspace.LIVE, new byte[1], null)));
    await().atMost(Duration.ofMinutes(1)).until(() -> readFlushedIndex() == 1);
  }

  private void writeCorruptIndexValue(String taskId, int sizeBytes) throws IOException {
    byte[] value = new byte[sizeBytes];
    new Random(1).nextBytes(value);
    store.write(
        1, List.of(new Mutation(Keyspace.INDEX, StateKeys.encodeArchiveKey(taskId), value)));
    store.flush();
    damageFile(
        Collections.max(
            MoreFiles.listFiles(directory),
            Comparator.comparingLong(
                file -> file.toString().endsWith(".sst") ? file.toFile().length() : 0)),
        Damage.FLIP);
  }

  private void compressFiles() {
    boolean hasCompressed = true;
    while (hasCompressed) {
      hasCompressed = store.compressNextFile(/* uncompressedBytes= */ 0);
    }
  }

  private void repairChunks() {
    for (DamagedChunk chunk : store.listDamagedChunks()) {
      List<byte[]> events = model.listEvents(chunk.getInstance());
      // One page for each event, as from peers that each hold a part.
      for (int sequence = chunk.getFirstSequence(); sequence < chunk.getEndSequence(); sequence++) {
        store.repairChunk(chunk, sequence, List.of(events.get(sequence)));
      }
    }
  }

  private static void damageFile(Path file, Damage damage) throws IOException {
    byte[] contents = Files.readAllBytes(file);
    switch (damage) {
      case FLIP -> contents[contents.length / 2] ^= (byte) 0xff;
      case HEADER -> contents[Integer.BYTES - 1] ^= 1;
      case TRUNCATE, DELETE -> contents = Arrays.copyOf(contents, contents.length / 2);
    }
    Files.write(file, contents);
    if (damage == Damage.DELETE) {
      Files.delete(file);
    }
  }

  private long readFlushedIndex() {
    try (RocksDB database = RocksDB.openReadOnly(directory.toString())) {
      byte[] value = database.get("applied_index".getBytes(UTF_8));
      return value == null ? 0 : Longs.fromByteArray(value);
    } catch (RocksDBException _) {
      return 0; // The manifest was being written.
    }
  }

  private void finishMigration() {
    store.runMaintenance();
    store.runMaintenance();
  }

  private void eraseDeletedPayloads() {
    store.eraseDeletedPayloads();
    recordFlush();
    store.eraseDeletedPayloads();
  }

  private void flushStore() {
    store.flush();
    recordFlush();
  }

  private void recordFlush() {
    if (!hasCrashed.getAsBoolean()) {
      flushedIndex = store.getAppliedIndex();
    }
  }

  private void openStore(Disk disk) {
    store = new RocksStateStore(directory, resources, failures::add, disk);
  }

  private List<Mutation> createTasks(int round) {
    var mutations = new ArrayList<Mutation>();
    for (int instance = 0; instance < TASK_COUNT; instance++) {
      mutations.add(model.createEvent(instance, 2 * round, 10));
      mutations.add(model.createEvent(instance, 2 * round + 1, 500));
      mutations.add(model.createSignalValue(instance));
    }
    return mutations;
  }

  private void writeTasks(int round) {
    writeMutations(createTasks(round));
  }

  private void deleteTasks(int firstInstance, int endInstance) {
    writeMutations(
        IntStream.range(firstInstance, endInstance)
            .boxed()
            .flatMap(instance -> listDeletions(instance).stream())
            .toList());
  }

  /** Uses each of the two forms of a deletion for half of the tasks. */
  private List<Mutation> listDeletions(long instance) {
    int eventCount = model.listEvents(instance).size();
    return instance % 2 == 0 || eventCount == 0
        ? model.listDeletions(instance)
        : List.of(
            new Mutation(Keyspace.INDEX, StateKeys.encodeSignalValueKey(instance, 0), null),
            Mutation.createHistoryDeletion(instance, eventCount));
  }

  private void appendEvents(int firstInstance, int endInstance) {
    List<EventRun> runs =
        IntStream.range(firstInstance, endInstance)
            .mapToObj(instance -> model.appendEvents(instance, /* isTaskLive= */ instance % 3 != 0))
            .toList();
    appendedModelsByIndex.put(model.getAppliedIndex(), model.createCopy());
    store.appendEvents(runs);
  }

  private void assertEventsOfEachTask() {
    for (long instance = 0; instance < TASK_COUNT; instance++) {
      var events = new ArrayList<byte[]>();
      store.scan(
          Keyspace.HISTORY,
          StateKeys.encodeEventKey(instance, 0),
          StateKeys.encodeEventKey(instance + 1, 0),
          (_, event) -> events.add(event));
      assertThat(events).containsExactlyElementsOf(model.listEvents(instance));
    }
  }

  private void writeMutations(List<Mutation> mutations) {
    recordMutations(mutations);
    store.write(model.getAppliedIndex(), mutations);
  }

  private void recordMutations(List<Mutation> mutations) {
    model.applyMutations(mutations);
    modelsByIndex.put(model.getAppliedIndex(), model.createCopy());
  }

  private List<Path> listHistoryFiles() throws IOException {
    return MoreFiles.listFiles(directory).stream()
        .filter(file -> file.getFileName().toString().startsWith("history"))
        .toList();
  }
}
