package dev.baton.storage.log;

import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;

/**
 * Copies the oldest retained entries to the end of the log, if most of the log after them has been
 * released. Segments are deleted in order, so one idle or stopped shard would retain all of them.
 *
 * @param intervalBytes see {@link SnapshotPolicy}
 */
public record EntryRelocator(SharedLog sharedLog, long intervalBytes) {
  // Above the two intervals that the log holds if every shard releases its entries.
  private static final int MIN_LOG_INTERVAL_COUNT = 3;
  // A relocation then writes less than the released records that it makes deletable.
  private static final int MIN_LOG_TO_RETAINED_RATIO = 2;
  private static final long BATCH_BYTES = 1 << 20;

  /** Blocks until a relocation, if one is due, has been synced. */
  public void relocateEntries() throws IOException {
    long endPosition = sharedLog.getUncompressedPosition();
    List<ShardLog> shardLogs = sharedLog.getShardLogs();
    long logBytes =
        endPosition
            - shardLogs.stream()
                .mapToLong(ShardLog::getRetainedUncompressedPosition)
                .reduce(endPosition, Math::min);
    if (logBytes / MIN_LOG_INTERVAL_COUNT <= intervalBytes
        || logBytes / MIN_LOG_TO_RETAINED_RATIO
            <= shardLogs.stream().mapToLong(ShardLog::getRetainedUncompressedBytes).sum()) {
      return;
    }
    for (ShardLog log : shardLogs) {
      // All of the shard's entries, so that their positions stay in the order of their indexes.
      if (log.getRetainedUncompressedPosition() < endPosition - 2 * intervalBytes) {
        relocateShard(log, log.listEntriesBetween(0, Long.MAX_VALUE));
      }
    }
  }

  private void relocateShard(ShardLog log, NavigableMap<Long, EntryLocation> locations)
      throws IOException {
    var records = new ArrayList<LogRecord>();
    long batchBytes = 0;
    for (Map.Entry<Long, EntryLocation> entry : locations.entrySet()) {
      records.add(readEntry(log, entry.getKey(), entry.getValue()));
      batchBytes += entry.getValue().sizeBytes();
      if (batchBytes >= BATCH_BYTES || entry.getKey().equals(locations.lastKey())) {
        sharedLog.callOnWriterThread(
            () -> {
              // The copy of an entry that has been truncated would reappear in recovery.
              records.removeIf(
                  record ->
                      !Objects.equals(
                          log.findEntry(record.index()), locations.get(record.index())));
              return sharedLog.appendRecords(records);
            });
        records.clear();
        batchBytes = 0;
      }
    }
  }

  private static LogRecord readEntry(ShardLog log, long index, EntryLocation location)
      throws IOException {
    return new LogRecord(
        location.type() == RecordType.DATA
            ? RecordType.RELOCATED_DATA
            : RecordType.RELOCATED_CONFIGURATION,
        log.getShard(),
        index,
        location.term(),
        UnsafeByteOperations.unsafeWrap(log.readPayload(index, location)));
  }
}
