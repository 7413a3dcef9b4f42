package dev.baton.journal.catchup;

import static com.google.common.base.Preconditions.checkState;

import dev.baton.core.rejoin.LogPosition;
import dev.baton.journal.format.CopiedEntry;
import dev.baton.journal.format.ReadLogRequest;
import dev.baton.journal.format.ReadLogResponse;
import dev.baton.journal.log.LogRecord;
import dev.baton.journal.log.RecordType;
import dev.baton.journal.log.ShardLog;
import dev.baton.journal.rpc.RpcMethod;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Extends the local log with a peer's entries, after its checkpoint if they have been compacted.
 */
record LogCopier(ShardLog log, CatchUpClient client, CheckpointDownloader downloader) {
  private static final int BACKTRACK_FACTOR = 8;

  /**
   * Copies until the synced log is at or after {@code target}. Local entries that conflict with a
   * log at a later position are uncommitted, and are replaced.
   */
  void copyLog(String peerName, LogPosition target) throws IOException {
    long previousIndex = Math.min(log.getLastIndex(), target.index() - 1);
    long backtrackCount = 1;
    while (log.getLastPosition().isBefore(target)) {
      previousIndex = Math.max(previousIndex, log.getSnapshot().getIndex());
      if (previousIndex >= target.index()) {
        throw new CatchUpException(
            "node=%s has replaced the entry at %s".formatted(peerName, target));
      }
      ReadLogRequest request =
          ReadLogRequest.newBuilder()
              .setPreviousIndex(previousIndex)
              .setTargetIndex(target.index())
              .setTargetTerm(target.term())
              .build();
      ReadLogResponse response =
          client.awaitResponse(client.sendBulkRequest(peerName, RpcMethod.READ_LOG, request));
      if (response.getCompacted()) {
        downloader.installCheckpoint(peerName);
      } else if (response.getPreviousTerm() == log.getEntryTerm(previousIndex)) {
        appendMissingEntries(previousIndex, response.getEntriesList());
        previousIndex += response.getEntriesCount();
      } else {
        checkState(
            previousIndex > log.getSnapshot().getIndex(),
            "The log of node=%s conflicts with the committed index=%s",
            peerName,
            previousIndex);
        backtrackCount *= BACKTRACK_FACTOR;
        previousIndex -= backtrackCount;
      }
    }
  }

  private void appendMissingEntries(long previousIndex, List<CopiedEntry> entries)
      throws IOException {
    var records = new ArrayList<LogRecord>();
    long index = previousIndex;
    for (CopiedEntry entry : entries) {
      index++;
      // Rewriting a matching entry would remove the entries after it, which may be committed.
      if (!records.isEmpty() || log.getEntryTerm(index) != entry.getTerm()) {
        RecordType type = entry.getConfiguration() ? RecordType.CONFIGURATION : RecordType.DATA;
        records.add(
            new LogRecord(type, log.getShard(), index, entry.getTerm(), entry.getPayload()));
      }
    }
    if (!records.isEmpty()) {
      log.raiseTerm(records.getLast().term());
      log.appendEntries(records);
    }
  }
}
