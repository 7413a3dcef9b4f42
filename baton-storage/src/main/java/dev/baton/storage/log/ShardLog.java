package dev.baton.storage.log;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Strings;
import dev.baton.raft.Configuration;
import dev.baton.raft.Entry;
import dev.baton.raft.HardState;
import dev.baton.raft.LogPosition;
import dev.baton.raft.Snapshot;
import dev.baton.raft.StoredLog;
import dev.baton.raft.Write;
import dev.baton.storage.format.SnapshotDescriptor;
import dev.baton.storage.format.VoterConfiguration;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One shard's synced Raft state: term, vote, snapshot descriptor and entries. Methods are
 * thread-safe, and only those that throw {@link IOException} wait for the disk.
 */
public final class ShardLog {
  /** The result of {@link #getEntryTerm} for an index that the log does not hold. */
  public static final long UNKNOWN_TERM = -1;

  private final int shard;
  private final SharedLog sharedLog;
  private final SyncPointFile syncPointFile;
  private final List<EntryLocation> locations = new ArrayList<>();
  private final NavigableMap<Long, Configuration> configurationsByIndex = new TreeMap<>();
  private final AtomicLong corruptIndex = new AtomicLong();
  private long firstLocationIndex;

  // The snapshot after which the entries started. Later snapshots do not replace it.
  private LogPosition startPosition = LogPosition.EMPTY;

  private long term;
  private @Nullable String votedFor;
  private long commitIndex;
  private boolean hasLostRecords;
  private long acceptedLossTerm;
  private Snapshot snapshot = Snapshot.EMPTY;

  ShardLog(int shard, SharedLog sharedLog, SyncPointFile syncPointFile) {
    this.shard = shard;
    this.sharedLog = sharedLog;
    this.syncPointFile = syncPointFile;
  }

  public int getShard() {
    return shard;
  }

  /** Returns whether the marker shows that this log holds every vote and acknowledged entry. */
  public boolean hasJoined() throws IOException {
    return syncPointFile.readStatus(shard) == SyncPointFile.ShardStatus.JOINED;
  }

  void markJoined() throws IOException {
    syncPointFile.writeStatus(shard, SyncPointFile.ShardStatus.JOINED);
  }

  /** Called during recovery. The first segment that is written afterward saves it. */
  synchronized void markRecordsLost() throws IOException {
    syncPointFile.writeStatus(shard, SyncPointFile.ShardStatus.INCOMPLETE);
    hasLostRecords = true;
  }

  public synchronized HardState getHardState() {
    return new HardState(term, votedFor, commitIndex, hasLostRecords, acceptedLossTerm);
  }

  public synchronized Snapshot getSnapshot() {
    return snapshot;
  }

  public synchronized long getSnapshotIndex() {
    return snapshot.position().index();
  }

  public synchronized VoterHistory getVoterHistory() {
    return new VoterHistory(
        snapshot.configuration(),
        new TreeMap<>(configurationsByIndex.tailMap(getSnapshotIndex(), false)));
  }

  public synchronized long getFirstIndex() {
    return locations.isEmpty() ? getSnapshotIndex() + 1 : firstLocationIndex;
  }

  public synchronized long getLastIndex() {
    return getFirstIndex() + locations.size() - 1;
  }

  public synchronized LogPosition getLastPosition() {
    return new LogPosition(getEntryTerm(getLastIndex()), getLastIndex());
  }

  public synchronized @Nullable EntryLocation findEntry(long index) {
    return index < getFirstIndex() || index > getLastIndex()
        ? null
        : locations.get((int) (index - firstLocationIndex));
  }

  public synchronized long getEntryTerm(long index) {
    if (index == getSnapshotIndex()) {
      return snapshot.position().term();
    }
    EntryLocation location = findEntry(index);
    return location == null ? UNKNOWN_TERM : location.term();
  }

  /**
   * Returns whether the log ends before {@code index}, or has an entry of another term there. A
   * {@code term} of 0 matches any.
   */
  public synchronized boolean lacksEntry(long index, long term) {
    long entryTerm = getEntryTerm(index);
    return index > getLastIndex() || (term != 0 && entryTerm != UNKNOWN_TERM && entryTerm != term);
  }

  /** Returns the size of the entries from {@code firstIndex} on and before {@code endIndex}. */
  public synchronized long countBytes(long firstIndex, long endIndex) {
    EntryLocation first = findEntry(firstIndex);
    EntryLocation end = findEntry(Math.min(endIndex, getLastIndex()));
    return first == null || end == null ? 0 : end.shardOffset() - first.shardOffset();
  }

  /** Returns the applied index that a store needs to hold the entries up to {@code index}. */
  public synchronized long findStoreIndex(long index) {
    long dataIndex = index;
    while (dataIndex > getSnapshotIndex() && configurationsByIndex.containsKey(dataIndex)) {
      dataIndex--;
    }
    return dataIndex > getSnapshotIndex() ? dataIndex : snapshot.storeIndex();
  }

  /** Describes the log to a starting replica. No write of this shard may be in progress. */
  public synchronized StoredLog describeLog() throws IOException {
    LogPosition base = getBasePosition();
    var termStarts = new ArrayList<LogPosition>();
    for (long index = base.index() + 1; index <= getLastIndex(); index++) {
      if (termStarts.isEmpty() || getEntryTerm(index) != termStarts.getLast().term()) {
        termStarts.add(new LogPosition(getEntryTerm(index), index));
      }
    }
    var configurationEntries = new ArrayList<Entry>();
    configurationsByIndex
        .tailMap(getSnapshotIndex(), false)
        .forEach(
            (index, voters) ->
                configurationEntries.add(new Entry(getEntryTerm(index), index, voters)));
    return new StoredLog(
        getHardState(),
        snapshot,
        base,
        termStarts,
        getLastIndex(),
        configurationEntries,
        hasJoined());
  }

  /** Returns the earliest position with a known term after which the log holds every entry. */
  private LogPosition getBasePosition() {
    if (locations.isEmpty() || firstLocationIndex > getSnapshotIndex()) {
      return snapshot.position();
    }
    return startPosition.index() == firstLocationIndex - 1
        ? startPosition
        : new LogPosition(locations.getFirst().term(), firstLocationIndex);
  }

  /**
   * Returns the uncompressed growth of the shared log since the first entry at or after {@code
   * index}.
   */
  synchronized long getBytesSince(long index) {
    EntryLocation location = findEntry(Math.max(index, getFirstIndex()));
    return location == null
        ? 0
        : sharedLog.getUncompressedPosition() - location.uncompressedPosition();
  }

  /**
   * Reads entries from {@code firstIndex} on, until {@code lastIndex}, {@code maxBytes} or an entry
   * that the log does not hold. A failure is remembered for {@link #discardCorruptEntries}.
   */
  public List<Entry> readEntries(long firstIndex, long lastIndex, long maxBytes)
      throws IOException {
    var entries = new ArrayList<Entry>();
    for (EntryLocation location : listLocations(firstIndex, lastIndex, maxBytes)) {
      long index = firstIndex + entries.size();
      try {
        LogRecord record = sharedLog.readRecord(location);
        entries.add(
            new Entry(
                location.term(),
                index,
                location.type() == RecordType.DATA
                    ? new EntryPayload(record.payload())
                    : decodeConfiguration(record)));
      } catch (IOException e) {
        if (!location.equals(findEntry(index))) {
          break; // It was released or replaced meanwhile.
        }
        corruptIndex.set(index);
        throw new IOException(
            "Cannot read the log entry at index=%d of shard=%d".formatted(index, shard), e);
      }
    }
    return entries;
  }

  // In one critical section, so that a truncation cannot mix the entries of two logs.
  private synchronized List<EntryLocation> listLocations(
      long firstIndex, long lastIndex, long maxBytes) {
    var result = new ArrayList<EntryLocation>();
    long sizeBytes = 0;
    EntryLocation location;
    for (long index = firstIndex;
        index <= lastIndex && sizeBytes < maxBytes && (location = findEntry(index)) != null;
        index++) {
      result.add(location);
      sizeBytes += location.uncompressedBytes();
    }
    return result;
  }

  /** Releases every entry of a removed replica. If it is added again, it has to rejoin. */
  public void writeTombstone() throws IOException {
    syncPointFile.writeStatus(shard, SyncPointFile.ShardStatus.INCOMPLETE);
    if (getFirstIndex() <= getLastIndex()) {
      discardEntries(new Write.SaveSnapshot(shard, getSnapshot(), /* discardsEntries= */ true));
    }
  }

  /** Releases entries that the snapshot covers. Recovery restores those whose segments remain. */
  public synchronized void truncatePrefix(long firstRetainedIndex) {
    checkArgument(
        firstRetainedIndex <= getSnapshotIndex() + 1,
        "firstRetainedIndex=%s leaves a gap after snapshotIndex=%s",
        firstRetainedIndex,
        getSnapshotIndex());
    int removedCount = countEntriesBefore(firstRetainedIndex);
    locations.subList(0, removedCount).clear();
    firstLocationIndex += removedCount;
    configurationsByIndex.headMap(firstRetainedIndex).clear();
  }

  /**
   * Removes an unreadable entry, if there is one. Unless the snapshot covers it, the entries after
   * it are removed too, and the shard has to join again.
   */
  public void discardCorruptEntries() throws IOException {
    long index = corruptIndex.get();
    if (index <= getSnapshotIndex()) {
      truncatePrefix(index + 1);
    } else {
      syncPointFile.writeStatus(shard, SyncPointFile.ShardStatus.INCOMPLETE);
      discardEntries(new Write.TruncateSuffix(shard, index - 1));
    }
    corruptIndex.compareAndSet(index, 0);
  }

  public boolean hasCorruptEntry() {
    return corruptIndex.get() != 0;
  }

  private void discardEntries(Write write) throws IOException {
    sharedLog.saveWrites(
        List.of(new Write.SaveHardState(shard, getHardState().withLostRecords(true)), write));
  }

  /** Removes entries that do not connect to the snapshot, which a lost segment leaves behind. */
  void discardDetachedEntries() throws IOException {
    if (getFirstIndex() > getSnapshotIndex() + 1) {
      corruptIndex.set(getFirstIndex());
      discardCorruptEntries();
    }
  }

  synchronized long getRetainedPosition() {
    return locations.isEmpty() ? Long.MAX_VALUE : locations.getFirst().position();
  }

  synchronized List<LogRecord> getStateRecords() {
    var records =
        new ArrayList<>(LogRecords.encodeWrite(new Write.SaveHardState(shard, getHardState())));
    records.addAll(
        LogRecords.encodeWrite(
            new Write.SaveSnapshot(shard, snapshot, /* discardsEntries= */ false)));
    return records;
  }

  /** Applies a synced record, after a write and during recovery alike. */
  synchronized void applyRecord(LogRecord record, long position, long uncompressedPosition) {
    switch (record.type()) {
      case DATA, CONFIGURATION -> addEntry(record, position, uncompressedPosition);
      case TRUNCATION -> removeEntriesFrom(record.index() + 1);
      case VOTE -> {
        term = record.term();
        votedFor = Strings.emptyToNull(record.payload().toStringUtf8());
        commitIndex = record.index();
      }
      case SNAPSHOT, RESET -> {
        snapshot = LogRecords.decodeSnapshot(record.parsePayload(SnapshotDescriptor.parser()));
        if (record.type() == RecordType.RESET) {
          removeEntriesFrom(0);
        }
      }
      case LOST_RECORDS -> hasLostRecords = record.index() != 0;
      case ACCEPTED_LOSS -> acceptedLossTerm = Math.max(acceptedLossTerm, record.term());
      case SEGMENT_HEADER -> throw new IllegalArgumentException("A segment header has no shard");
    }
  }

  private void addEntry(LogRecord record, long position, long uncompressedPosition) {
    removeEntriesFrom(record.index());
    long shardOffset = 0;
    if (locations.isEmpty()) {
      firstLocationIndex = record.index();
      startPosition = snapshot.position();
    } else {
      shardOffset = locations.getLast().shardOffset() + locations.getLast().uncompressedBytes();
    }
    locations.add(
        new EntryLocation(
            record.type(),
            record.term(),
            position,
            record.getSizeBytes(),
            record.getUncompressedBytes(),
            shardOffset,
            uncompressedPosition));
    if (record.type() == RecordType.CONFIGURATION) {
      configurationsByIndex.put(record.index(), decodeConfiguration(record));
    }
  }

  private static Configuration decodeConfiguration(LogRecord record) {
    return LogRecords.decodeConfiguration(record.parsePayload(VoterConfiguration.parser()));
  }

  private void removeEntriesFrom(long index) {
    locations.subList(countEntriesBefore(index), locations.size()).clear();
    configurationsByIndex.tailMap(index).clear();
  }

  private int countEntriesBefore(long index) {
    return Math.clamp(index - firstLocationIndex, 0, locations.size());
  }
}
