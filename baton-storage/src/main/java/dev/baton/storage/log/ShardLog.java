package dev.baton.storage.log;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Strings;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.core.rejoin.LogPosition;
import dev.baton.core.rejoin.LossTerms;
import dev.baton.raft.Entry;
import dev.baton.raft.HardState;
import dev.baton.raft.StoredLog;
import dev.baton.storage.format.RecoveryStatus;
import dev.baton.storage.format.SnapshotDescriptor;
import dev.baton.storage.format.TermStart;
import dev.baton.storage.format.VoterConfiguration;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One shard's durable Raft state: term, vote, snapshot descriptor and entries. Methods that write
 * block until the sync, and getters show only synced state. Methods are thread-safe, and a caller
 * can synchronize on this object to read several values consistently.
 */
public final class ShardLog {
  /** The result of {@link #getEntryTerm} for an index that the log does not hold. */
  public static final long UNKNOWN_TERM = -1;

  /** Fills a gap that a repair or a relocation left, until recovery has read the later records. */
  private static final EntryLocation MISSING_ENTRY =
      new EntryLocation(RecordType.PADDING, UNKNOWN_TERM, -1, 0, 0, -1);

  private static final int MAX_TERM_START_COUNT = 16;

  private final int shard;
  private final SharedLog sharedLog;
  private final Marker marker;
  private final List<EntryLocation> locations = new ArrayList<>();
  private final NavigableMap<Long, VoterConfiguration> configurationsByIndex = new TreeMap<>();
  private final Map<Long, EntryLocation> corruptEntries = new ConcurrentHashMap<>();
  private final Object recoveryStatusLock = new Object();
  private volatile RecoveryStatus recoveryStatus = RecoveryStatus.getDefaultInstance();
  private long firstLocationIndex;
  private long firstRequiredIndex;
  // The snapshot after which the entries started. Later snapshots do not replace it.
  private LogPosition startPosition = LogPosition.EMPTY;
  private long term;
  private String votedFor = "";
  private long commitIndex;
  private boolean isConfirmed;
  private SnapshotDescriptor snapshot = SnapshotDescriptor.getDefaultInstance();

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

  public void markJoined() throws IOException {
    updateRecoveryStatus(status -> status.setRecordsLost(false));
    setMarker();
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
        // Release 0.1.0 saved it in the snapshot descriptor.
        commitIndex > 0 ? commitIndex : snapshot.getCommittedIndex(),
        recoveryStatus.getRecordsLost(),
        new dev.baton.raft.LossTerms(
            recoveryStatus.getAcceptedLossTerm(),
            recoveryStatus.getPossibleLossTerm(),
            recoveryStatus.getConfirmedDiskTerm()));
  }

  /** Describes the log to a starting replica. No write of this shard may be in progress. */
  public synchronized StoredLog describeLog() throws IOException {
    LogPosition base = getEarliestPosition();
    var termStarts = new ArrayList<dev.baton.raft.LogPosition>();
    for (long index = base.index() + 1; index <= getLastIndex(); index++) {
      if (termStarts.isEmpty() || getEntryTerm(index) != termStarts.getLast().term()) {
        termStarts.add(new dev.baton.raft.LogPosition(getEntryTerm(index), index));
      }
    }
    var configurationEntries = new ArrayList<Entry>();
    configurationsByIndex
        .tailMap(snapshot.getIndex(), false)
        .forEach(
            (index, voters) ->
                configurationEntries.add(
                    new Entry(getEntryTerm(index), index, LogRecords.decodeConfiguration(voters))));
    return new StoredLog(
        getHardState(),
        LogRecords.decodeSnapshot(snapshot),
        new dev.baton.raft.LogPosition(base.term(), base.index()),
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

  public RecoveryStatus getRecoveryStatus() {
    return recoveryStatus;
  }

  public LossTerms getLossTerms() {
    RecoveryStatus status = recoveryStatus;
    return new LossTerms(status.getAcceptedLossTerm(), status.getPossibleLossTerm());
  }

  /** Saves each of {@code minTerms} that exceeds the current value. */
  public void raiseLossTerms(LossTerms minTerms) throws IOException {
    if (!getLossTerms().covers(minTerms)) {
      updateRecoveryStatus(
          status -> {
            LossTerms terms = getLossTerms().mergeWith(minTerms);
            return status
                .setAcceptedLossTerm(terms.acceptedTerm())
                .setPossibleLossTerm(terms.possibleTerm());
          });
    }
  }

  /** Saves {@code start}, and drops the oldest one beyond {@link #MAX_TERM_START_COUNT}. */
  void addTermStart(TermStart start) throws IOException {
    updateRecoveryStatus(
        status -> {
          status.addTermStarts(start);
          return status.getTermStartsCount() > MAX_TERM_START_COUNT
              ? status.removeTermStarts(0)
              : status;
        });
  }

  /** Precedes every removal of committed entries that no snapshot covers. */
  public void clearTermStarts() throws IOException {
    updateRecoveryStatus(RecoveryStatus.Builder::clearTermStarts);
  }

  /** Returns whether the disk has left a write unfinished for several seconds. */
  public boolean isStalled() {
    return sharedLog.isStalled();
  }

  public boolean isLastWriteSlow() {
    return sharedLog.isLastWriteSlow();
  }

  public synchronized long getTerm() {
    return term;
  }

  /** Returns the peer that received the vote of the current term, or an empty string. */
  public synchronized String getVotedFor() {
    return votedFor;
  }

  public synchronized SnapshotDescriptor getSnapshot() {
    return snapshot;
  }

  /** Returns the highest index that is durably recorded as committed. */
  public synchronized long getCommittedIndex() {
    return Math.max(snapshot.getIndex(), snapshot.getCommittedIndex());
  }

  /** Returns the entry at {@code index}, from memory, if it is a configuration. */
  public synchronized @Nullable VoterConfiguration findConfiguration(long index) {
    return configurationsByIndex.get(index);
  }

  public synchronized VoterHistory getVoterHistory() {
    return new VoterHistory(
        snapshot, new TreeMap<>(configurationsByIndex.tailMap(snapshot.getIndex(), false)));
  }

  public synchronized long getFirstIndex() {
    return locations.isEmpty() ? snapshot.getIndex() + 1 : firstLocationIndex;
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

  /**
   * Returns the entries from {@code firstIndex} on, until their uncompressed size reaches {@code
   * maxBytes}.
   */
  public synchronized NavigableMap<Long, EntryLocation> listEntries(
      long firstIndex, long maxBytes) {
    return listEntries(firstIndex, Long.MAX_VALUE, maxBytes);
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
    if (index == snapshot.getIndex()) {
      return snapshot.getTerm();
    }
    EntryLocation location = findEntry(index);
    return location == null ? UNKNOWN_TERM : location.term();
  }

  /** Returns the earliest position with a known term after which the log holds every entry. */
  public synchronized LogPosition getEarliestPosition() {
    if (locations.isEmpty() || firstLocationIndex > snapshot.getIndex()) {
      return new LogPosition(snapshot.getTerm(), snapshot.getIndex());
    }
    return startPosition.index() == firstLocationIndex - 1
        ? startPosition
        : new LogPosition(locations.getFirst().term(), firstLocationIndex);
  }

  /**
   * Returns whether the log holds the entry at {@code position}, or the snapshot covers its index.
   */
  public synchronized boolean coversPosition(LogPosition position) {
    return position.index() <= snapshot.getIndex()
        || getEntryTerm(position.index()) == position.term();
  }

  /** Returns whether an entry from the snapshot's last one on precedes {@code position}. */
  public synchronized boolean isSnapshotBefore(long position) {
    EntryLocation location = findEntry(Math.max(snapshot.getIndex(), getFirstIndex()));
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
  public ByteBuffer readPayload(long index, EntryLocation location) throws IOException {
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

  /** Appends consecutive entries, which replace those at and after the index of the first. */
  public void appendEntries(List<LogRecord> entries) throws IOException {
    long index = entries.getFirst().index();
    checkArgument(
        index > getSnapshot().getIndex() && index <= getLastIndex() + 1,
        "index=%s must follow the snapshot and leave no gap in the log of shard=%s",
        index,
        shard);
    sharedLog.writeRecords(entries);
  }

  public void saveVote(long newTerm, String newVotedFor) throws IOException {
    sharedLog.writeRecords(List.of(createVoteRecord(newTerm, newVotedFor)));
  }

  /** Enters {@code minTerm} without a vote, if the current term is lower. */
  public void raiseTerm(long minTerm) throws IOException {
    if (getTerm() < minTerm) {
      saveVote(minTerm, "");
    }
  }

  /** Saves {@code newSnapshot}. Unless the log holds its last entry, every entry is removed. */
  public void saveSnapshot(SnapshotDescriptor newSnapshot) throws IOException {
    boolean matches = getEntryTerm(newSnapshot.getIndex()) == newSnapshot.getTerm();
    sharedLog.writeRecords(
        List.of(
            createSnapshotRecord(matches ? RecordType.SNAPSHOT : RecordType.RESET, newSnapshot)));
  }

  /**
   * Releases every entry of a removed replica. The names of the voters remain, so that it never
   * bootstraps the shard again, and refers a peer with an old disk to its successors.
   */
  public void writeTombstone() throws IOException {
    marker.writeStatus(shard, Marker.ShardStatus.INCOMPLETE);
    clearTermStarts();
    if (getFirstIndex() <= getLastIndex()) {
      SnapshotDescriptor tombstone =
          getSnapshot().toBuilder()
              .setSuccessorIndex(Math.max(getLastIndex(), getSnapshot().getSuccessorIndex()))
              .clearSuccessorNames()
              .addAllSuccessorNames(getVoterHistory().getVoterNames())
              .build();
      sharedLog.writeRecords(List.of(createSnapshotRecord(RecordType.RESET, tombstone)));
    }
  }

  /** Removes the snapshot and every entry. The shard then joins again, as after a lost log. */
  public void discardLog() throws IOException {
    marker.writeStatus(shard, Marker.ShardStatus.INCOMPLETE);
    updateRecoveryStatus(status -> status.clear().setRecordsLost(true));
    sharedLog.writeRecords(
        List.of(createSnapshotRecord(RecordType.RESET, SnapshotDescriptor.getDefaultInstance())));
  }

  public void truncateSuffix(long lastRetainedIndex) throws IOException {
    sharedLog.writeRecords(
        List.of(
            new LogRecord(RecordType.TRUNCATION, shard, lastRetainedIndex, 0, ByteString.EMPTY)));
  }

  /** Releases entries that the snapshot covers. Recovery restores those whose segments remain. */
  public synchronized void truncatePrefix(long firstRetainedIndex) {
    checkArgument(
        firstRetainedIndex <= snapshot.getIndex() + 1,
        "firstRetainedIndex=%s leaves a gap after snapshotIndex=%s",
        firstRetainedIndex,
        snapshot.getIndex());
    int removedCount = countEntriesBefore(firstRetainedIndex);
    locations.subList(0, removedCount).clear();
    firstLocationIndex += removedCount;
    configurationsByIndex.headMap(firstRetainedIndex).clear();
  }

  /** Sets the first index that the Raft node may still read. */
  public synchronized void setFirstRequiredIndex(long index) {
    firstRequiredIndex = index;
  }

  /** Releases those entries before {@code endIndex} that the Raft node no longer reads. */
  public synchronized void releaseEntries(long endIndex) {
    truncatePrefix(Math.min(firstRequiredIndex, endIndex));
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
    if (index <= getSnapshot().getIndex()) {
      truncatePrefix(index + 1);
    } else {
      marker.writeStatus(shard, Marker.ShardStatus.INCOMPLETE);
      updateRecoveryStatus(status -> status.setRecordsLost(true).clearTermStarts());
      truncateSuffix(index - 1);
    }
  }

  /** Waits until the entry at {@code index} is synced. */
  public synchronized void awaitEntry(long index, Duration timeout) throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (getLastIndex() < index) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (remainingNanos <= 0) {
        throw new IOException(
            "index=%d of shard=%d was not synced within %s".formatted(index, shard, timeout));
      }
      try {
        TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new IOException("Interrupted while waiting for index=" + index, e);
      }
    }
  }

  /** Removes entries that do not connect to the snapshot, which a lost segment leaves behind. */
  void discardDetachedEntries() throws IOException {
    if (getLastIndex() < getSnapshot().getIndex()) {
      discardEntry(getLastIndex());
    }
    if (getFirstIndex() > getSnapshot().getIndex() + 1) {
      discardEntry(getFirstIndex());
    }
    for (int offset; (offset = locations.lastIndexOf(MISSING_ENTRY)) >= 0; ) {
      discardEntry(Math.min(firstLocationIndex + offset, getSnapshot().getIndex() + 1));
    }
    if (recoveryStatus.getTermStartsList().stream()
        .anyMatch(start -> start.getIndex() > getLastIndex())) {
      clearTermStarts();
    }
  }

  /** Takes effect on disk with the next segment. Only recovery calls this. */
  void markRecordsLost() {
    recoveryStatus = getRecoveryStatus().toBuilder().setRecordsLost(true).build();
  }

  // During a relocation the first entry is not the oldest one.
  synchronized long getRetainedPosition() {
    return locations.stream().mapToLong(EntryLocation::position).min().orElse(Long.MAX_VALUE);
  }

  synchronized long getRetainedUncompressedPosition() {
    return locations.stream()
        .mapToLong(EntryLocation::uncompressedPosition)
        .min()
        .orElse(Long.MAX_VALUE);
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
    return List.of(
        createStatusRecord(recoveryStatus),
        createVoteRecord(term, votedFor),
        createSnapshotRecord(RecordType.SNAPSHOT, snapshot));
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
        notifyAll();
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
      case SNAPSHOT -> snapshot = record.parsePayload(SnapshotDescriptor.parser());
      case RESET -> {
        snapshot = record.parsePayload(SnapshotDescriptor.parser());
        removeEntriesFrom(0);
      }
      case SEGMENT_HEADER, PADDING ->
          throw new IllegalArgumentException("A record of type=" + record.type() + " has no shard");
    }
  }

  private void extendLocations(long index) {
    if (locations.isEmpty()) {
      firstLocationIndex = index;
      startPosition = new LogPosition(snapshot.getTerm(), snapshot.getIndex());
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
      configurationsByIndex.put(record.index(), record.parsePayload(VoterConfiguration.parser()));
    }
  }

  private void updateRecoveryStatus(UnaryOperator<RecoveryStatus.Builder> editor)
      throws IOException {
    synchronized (recoveryStatusLock) {
      RecoveryStatus newStatus = editor.apply(recoveryStatus.toBuilder()).build();
      if (!newStatus.equals(recoveryStatus)) {
        sharedLog.writeRecords(List.of(createStatusRecord(newStatus)));
      }
    }
  }

  private LogRecord createStatusRecord(RecoveryStatus status) {
    return new LogRecord(RecordType.RECOVERY_STATUS, shard, 0, 0, status.toByteString());
  }

  private void removeEntriesFrom(long index) {
    locations.subList(countEntriesBefore(index), locations.size()).clear();
    configurationsByIndex.tailMap(index).clear();
  }

  private int countEntriesBefore(long index) {
    return Math.clamp(index - firstLocationIndex, 0, locations.size());
  }

  private synchronized LogRecord createVoteRecord(long voteTerm, String candidate) {
    return new LogRecord(
        RecordType.VOTE, shard, commitIndex, voteTerm, ByteString.copyFromUtf8(candidate));
  }

  private LogRecord createSnapshotRecord(RecordType type, SnapshotDescriptor descriptor) {
    return new LogRecord(type, shard, 0, 0, descriptor.toByteString());
  }
}
