package dev.baton.storage.log;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Strings;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.raft.Configuration;
import dev.baton.raft.Entry;
import dev.baton.raft.HardState;
import dev.baton.raft.LogPosition;
import dev.baton.raft.LossTerms;
import dev.baton.raft.Snapshot;
import dev.baton.raft.StoredLog;
import dev.baton.raft.Write;
import dev.baton.storage.format.RecoveryStatus;
import dev.baton.storage.format.SnapshotDescriptor;
import dev.baton.storage.format.VoterConfiguration;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One shard's synced Raft state: term, vote, snapshot descriptor and entries. Methods are
 * thread-safe, and only those that throw {@link IOException} wait for the disk. The shard's replica
 * must have left the Raft core before one of them writes.
 */
public final class ShardLog {
  /** The result of {@link #getEntryTerm} for an index that the log does not hold. */
  public static final long UNKNOWN_TERM = -1;

  /** Fills a gap that a repair or a relocation left, until recovery has read the later records. */
  private static final EntryLocation MISSING_ENTRY =
      new EntryLocation(RecordType.PADDING, UNKNOWN_TERM, -1, 0, 0, -1);

  private final int shard;
  private final SharedLog sharedLog;
  private final Marker marker;
  private final List<EntryLocation> locations = new ArrayList<>();
  private final NavigableMap<Long, Configuration> configurationsByIndex = new TreeMap<>();
  private final Map<Long, EntryLocation> corruptEntries = new ConcurrentHashMap<>();

  private volatile RecoveryStatus recoveryStatus = RecoveryStatus.getDefaultInstance();
  private long firstLocationIndex;

  /** A cache, which is cleared by any change of {@link #locations} except an append. */
  private @Nullable EntryLocation oldestLocation;

  // The terms of committed entries that the log may not hold. An entry can be sent to a peer only
  // with the term of the one before it.
  private final NavigableMap<Long, Long> committedTermsByIndex = new TreeMap<>();

  private long term;
  private String votedFor = "";
  private long commitIndex;
  private boolean isConfirmed;
  private Snapshot snapshot = Snapshot.EMPTY;
  // Data directory formats 4 to 6 saved the commit index in the snapshot descriptor.
  private long descriptorCommitIndex;

  ShardLog(int shard, SharedLog sharedLog, Marker marker) {
    this.shard = shard;
    this.sharedLog = sharedLog;
    this.marker = marker;
  }

  public int getShard() {
    return shard;
  }

  /** Returns whether the marker shows that this log holds every vote and acknowledged entry. */
  public boolean hasJoined() throws IOException {
    return !recoveryStatus.getRecordsLost()
        && marker.readStatus(shard) == Marker.ShardStatus.JOINED;
  }

  void setMarker() throws IOException {
    sharedLog.attachMarker();
    marker.writeStatus(shard, Marker.ShardStatus.JOINED);
  }

  /** Sets the marker on an operator's statement. */
  synchronized void confirmDisk() throws IOException {
    marker.writeStatus(shard, Marker.ShardStatus.JOINED);
    isConfirmed = true;
  }

  /** Returns, once, whether only an operator's statement at this start made the log current. */
  public synchronized boolean takeConfirmation() throws IOException {
    boolean wasConfirmed = isConfirmed;
    isConfirmed = false;
    return wasConfirmed && hasJoined();
  }

  public synchronized HardState getHardState() {
    return new HardState(
        term,
        Strings.emptyToNull(votedFor),
        commitIndex > 0 ? commitIndex : descriptorCommitIndex,
        recoveryStatus.getRecordsLost(),
        new LossTerms(
            recoveryStatus.getAcceptedLossTerm(),
            recoveryStatus.getPossibleLossTerm(),
            recoveryStatus.getConfirmedDiskTerm(),
            recoveryStatus.getRollbackTerm()));
  }

  /** Describes the log to a starting replica. No write of this shard may be in progress. */
  public synchronized StoredLog describeLog() throws IOException {
    LogPosition base = getEarliestPosition();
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

  /**
   * Reads entries from {@code firstIndex} on, until {@code lastIndex}, {@code maxBytes} or an entry
   * that the log does not hold. A failure is remembered for {@link #discardCorruptEntries}.
   */
  public List<Entry> readEntries(long firstIndex, long lastIndex, long maxBytes)
      throws IOException {
    var entries = new ArrayList<Entry>();
    for (EntryLocation location : listEntries(firstIndex, lastIndex, maxBytes).values()) {
      long index = firstIndex + entries.size();
      try {
        ByteString bytes = UnsafeByteOperations.unsafeWrap(readPayload(index, location));
        entries.add(
            new Entry(
                location.term(),
                index,
                location.type() == RecordType.DATA
                    ? new EntryPayload(bytes)
                    : LogRecords.decodeConfiguration(VoterConfiguration.parseFrom(bytes))));
      } catch (IOException e) {
        if (location.equals(findEntry(index))) {
          throw e;
        }
        break; // It was released, relocated or replaced meanwhile.
      }
    }
    return entries;
  }

  public synchronized Snapshot getSnapshot() {
    return snapshot;
  }

  public synchronized long getSnapshotIndex() {
    return snapshot.position().index();
  }

  /** Returns the applied index that a store needs to hold the entries up to {@code index}. */
  public synchronized long findStoreIndex(long index) {
    long dataIndex = index;
    while (dataIndex > getSnapshotIndex() && configurationsByIndex.containsKey(dataIndex)) {
      dataIndex--;
    }
    return dataIndex > getSnapshotIndex() ? dataIndex : snapshot.storeIndex();
  }

  /**
   * Returns whether the entries in [{@code firstIndex}, {@code endIndex}) exceed {@code maxBytes}.
   */
  public synchronized boolean exceedsSize(long firstIndex, long endIndex, long maxBytes) {
    long sizeBytes = 0;
    EntryLocation location;
    for (long index = firstIndex;
        index < endIndex && sizeBytes <= maxBytes && (location = findEntry(index)) != null;
        index++) {
      sizeBytes += location.uncompressedBytes();
    }
    return sizeBytes > maxBytes;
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

  private synchronized NavigableMap<Long, EntryLocation> listEntries(
      long firstIndex, long lastIndex, long maxBytes) {
    var entries = new TreeMap<Long, EntryLocation>();
    long sizeBytes = 0;
    EntryLocation location;
    for (long index = firstIndex;
        index <= lastIndex && sizeBytes < maxBytes && (location = findEntry(index)) != null;
        index++) {
      entries.put(index, location);
      sizeBytes += location.uncompressedBytes();
    }
    return entries;
  }

  public synchronized long getEntryTerm(long index) {
    if (index == getSnapshotIndex()) {
      return snapshot.position().term();
    }
    EntryLocation location = findEntry(index);
    return location == null ? UNKNOWN_TERM : location.term();
  }

  /** Returns the earliest position with a known term after which the log holds every entry. */
  private LogPosition getEarliestPosition() {
    if (locations.isEmpty() || firstLocationIndex > getSnapshotIndex()) {
      return snapshot.position();
    }
    Long previousTerm = committedTermsByIndex.get(firstLocationIndex - 1);
    return previousTerm != null
        ? new LogPosition(previousTerm, firstLocationIndex - 1)
        : new LogPosition(locations.getFirst().term(), firstLocationIndex);
  }

  /** Returns whether an entry from the snapshot's last one on precedes {@code position}. */
  public synchronized boolean isSnapshotBefore(long position) {
    EntryLocation location = findEntry(Math.max(getSnapshotIndex(), getFirstIndex()));
    return location != null && location.position() < position;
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

  /** Reads an entry. A failure is remembered for {@link #discardCorruptEntries}. */
  ByteBuffer readPayload(long index, EntryLocation location) throws IOException {
    try {
      return sharedLog.readPayload(location);
    } catch (IOException e) {
      if (location.equals(findEntry(index))) {
        markCorrupt(index, location);
      }
      throw new IOException(
          "Cannot read the log entry at index=%d of shard=%d".formatted(index, shard), e);
    }
  }

  /** Removes the snapshot and every entry. The shard then joins again, as after a lost log. */
  public void discardLog() throws IOException {
    marker.writeStatus(shard, Marker.ShardStatus.INCOMPLETE);
    HardState current = getHardState();
    var discarded = new HardState(current.term(), current.votedFor(), 0, true, LossTerms.NONE);
    if (getLastIndex() > 0 || !discarded.equals(current)) {
      saveWrites(
          new Write.SaveHardState(shard, discarded),
          new Write.SaveSnapshot(shard, Snapshot.EMPTY, /* discardsEntries= */ true));
    }
  }

  /** Blocks until {@code writes} are synced. */
  void saveWrites(Write... writes) throws IOException {
    SharedLog.awaitWrite(sharedLog.submitWrites(List.of(writes)));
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
    if (removedCount > 0) {
      oldestLocation = null;
    }
    configurationsByIndex.headMap(firstRetainedIndex).clear();
    committedTermsByIndex.headMap(firstRetainedIndex - 1).clear();
  }

  public boolean hasCorruptEntry() {
    corruptEntries
        .entrySet()
        .removeIf(entry -> !entry.getValue().equals(findEntry(entry.getKey())));
    return !corruptEntries.isEmpty();
  }

  /**
   * Removes the unreadable entries, and repairs their segments. Unless the snapshot covers such an
   * entry, those after it are removed too, and the shard has to join again.
   */
  public void discardCorruptEntries() throws IOException {
    do {
      removeCorruptEntries();
      // Can find further entries in the damaged range.
      sharedLog.getRepairer().repairSegments();
    } while (hasCorruptEntry());
  }

  void markCorrupt(long index, EntryLocation location) {
    sharedLog.getRepairer().reportDamage(location.position());
    corruptEntries.put(index, location);
  }

  private void removeCorruptEntries() throws IOException {
    while (hasCorruptEntry()) {
      long index = corruptEntries.keySet().stream().min(Comparator.naturalOrder()).orElse(0L);
      discardEntry(index);
    }
  }

  private void discardEntry(long index) throws IOException {
    if (index <= getSnapshotIndex()) {
      truncatePrefix(index + 1);
    } else {
      marker.writeStatus(shard, Marker.ShardStatus.INCOMPLETE);
      saveWrites(
          new Write.SaveHardState(shard, getHardState().withLostRecords(true)),
          new Write.TruncateSuffix(shard, index - 1));
    }
  }

  /** Removes entries that do not connect to the snapshot, which a lost segment leaves behind. */
  void discardDetachedEntries() throws IOException {
    if (getLastIndex() < getSnapshotIndex()) {
      discardEntry(getLastIndex());
    }
    if (getFirstIndex() > getSnapshotIndex() + 1) {
      discardEntry(getFirstIndex());
    }
    for (int offset; (offset = locations.lastIndexOf(MISSING_ENTRY)) >= 0; ) {
      discardEntry(Math.min(firstLocationIndex + offset, getSnapshotIndex() + 1));
    }
  }

  /** Takes effect on disk with the next segment. Only recovery calls this. */
  void markRecordsLost() {
    recoveryStatus = recoveryStatus.toBuilder().setRecordsLost(true).build();
  }

  synchronized long getRetainedPosition() {
    return locations.isEmpty() ? Long.MAX_VALUE : getOldestLocation().position();
  }

  synchronized long getRetainedUncompressedPosition() {
    return locations.isEmpty() ? Long.MAX_VALUE : getOldestLocation().uncompressedPosition();
  }

  // During a relocation the first entry is not the oldest one.
  private EntryLocation getOldestLocation() {
    if (oldestLocation == null) {
      oldestLocation =
          Collections.min(locations, Comparator.comparingLong(EntryLocation::position));
    }
    return oldestLocation;
  }

  synchronized long getRetainedUncompressedBytes() {
    return locations.stream().mapToLong(EntryLocation::uncompressedBytes).sum();
  }

  /** Returns, by index, the entries from {@code startPosition} to before {@code endPosition}. */
  synchronized NavigableMap<Long, EntryLocation> listEntriesBetween(
      long startPosition, long endPosition) {
    var entries = new TreeMap<Long, EntryLocation>();
    long index = firstLocationIndex;
    for (EntryLocation location : locations) {
      if (location.position() >= startPosition && location.position() < endPosition) {
        entries.put(index, location);
      }
      index++;
    }
    return entries;
  }

  synchronized List<LogRecord> getStateRecords() {
    var records =
        new ArrayList<>(
            LogRecords.encodeWrites(List.of(new Write.SaveHardState(shard, getHardState()))));
    LogPosition base = getEarliestPosition();
    records.add(
        new LogRecord(
            RecordType.SNAPSHOT,
            shard,
            base.index(),
            base.term(),
            LogRecords.encodeSnapshot(snapshot).toByteString()));
    return records;
  }

  /** Returns records that supersede every earlier removal of entries. */
  synchronized List<LogRecord> getRangeRecords() {
    return List.of(
        new LogRecord(RecordType.TRUNCATION, shard, getLastIndex(), 0, ByteString.EMPTY),
        new LogRecord(RecordType.PREFIX_TRUNCATION, shard, getFirstIndex(), 0, ByteString.EMPTY));
  }

  /** Like {@link #applyRecord}, for recovery, in which a relocated entry may have no original. */
  synchronized void replayRecord(LogRecord record, long position, long uncompressedPosition) {
    if (record.type() == RecordType.RELOCATED_DATA
        || record.type() == RecordType.RELOCATED_CONFIGURATION) {
      extendLocations(record.index());
    }
    applyRecord(record, position, uncompressedPosition);
  }

  /** Applies a synced record, after a write and during recovery alike. */
  synchronized void applyRecord(LogRecord record, long position, long uncompressedPosition) {
    switch (record.type()) {
      case DATA, CONFIGURATION -> {
        removeEntriesFrom(record.index());
        extendLocations(record.index());
        setEntry(record.type(), record, position, uncompressedPosition);
      }
      case RELOCATED_DATA -> setEntry(RecordType.DATA, record, position, uncompressedPosition);
      case RELOCATED_CONFIGURATION ->
          setEntry(RecordType.CONFIGURATION, record, position, uncompressedPosition);
      case PREFIX_TRUNCATION -> truncatePrefix(record.index());
      case RECOVERY_STATUS -> recoveryStatus = record.parsePayload(RecoveryStatus.parser());
      case TRUNCATION -> removeEntriesFrom(record.index() + 1);
      case VOTE -> {
        term = record.term();
        votedFor = record.payload().toStringUtf8();
        commitIndex = record.index();
      }
      case SNAPSHOT -> setSnapshot(record);
      case RESET -> {
        committedTermsByIndex.clear();
        setSnapshot(record);
        removeEntriesFrom(0);
      }
      case SEGMENT_HEADER, PADDING ->
          throw new IllegalArgumentException("A record of type=" + record.type() + " has no shard");
    }
  }

  private void setSnapshot(LogRecord record) {
    SnapshotDescriptor descriptor = record.parsePayload(SnapshotDescriptor.parser());
    snapshot = LogRecords.decodeSnapshot(descriptor);
    descriptorCommitIndex = descriptor.getCommittedIndex();
    committedTermsByIndex.put(getSnapshotIndex(), snapshot.position().term());
    committedTermsByIndex.put(record.index(), record.term());
  }

  private void extendLocations(long index) {
    if (locations.isEmpty()) {
      firstLocationIndex = index;
    }
    if (index < firstLocationIndex) {
      locations.addAll(
          0, Collections.nCopies(Math.toIntExact(firstLocationIndex - index), MISSING_ENTRY));
      firstLocationIndex = index;
    }
    while (firstLocationIndex + locations.size() <= index) {
      locations.add(MISSING_ENTRY);
    }
  }

  private void setEntry(
      RecordType type, LogRecord record, long position, long uncompressedPosition) {
    // An entry can be released while it is being relocated.
    if (findEntry(record.index()) == null) {
      return;
    }
    if (record.type() != type) {
      oldestLocation = null;
    }
    locations.set(
        (int) (record.index() - firstLocationIndex),
        new EntryLocation(
            type,
            record.term(),
            position,
            record.getSizeBytes(),
            record.getUncompressedBytes(),
            uncompressedPosition));
    if (type == RecordType.CONFIGURATION) {
      configurationsByIndex.put(
          record.index(),
          LogRecords.decodeConfiguration(record.parsePayload(VoterConfiguration.parser())));
    }
  }

  private void removeEntriesFrom(long index) {
    int retainedCount = countEntriesBefore(index);
    if (retainedCount < locations.size()) {
      locations.subList(retainedCount, locations.size()).clear();
      oldestLocation = null;
    }
    configurationsByIndex.tailMap(index).clear();
  }

  private int countEntriesBefore(long index) {
    return Math.clamp(index - firstLocationIndex, 0, locations.size());
  }
}
