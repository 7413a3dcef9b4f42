package dev.baton.replica.catchup;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableSet;
import dev.baton.core.rejoin.LogPosition;
import dev.baton.replica.format.CopiedEntry;
import dev.baton.replica.format.ReadLogResponse;
import dev.baton.replica.raft.BacklogScheduler;
import dev.baton.replica.raft.ReplicaContext;
import dev.baton.storage.log.LogRecord;
import dev.baton.storage.log.RecordType;
import dev.baton.storage.log.ShardLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Extends the local log with a peer's entries, after a snapshot descriptor if the peer has released
 * them.
 */
record LogCopier(ReplicaContext context, CatchUpClient client) {
  private static final int BACKTRACK_FACTOR = 8;

  /**
   * Copies until the synced log covers {@code target}, which is committed or after the end of the
   * local log. Local entries that conflict with it are therefore uncommitted, and are replaced. The
   * other peers are tried after {@code holderName}, which may be a witness that lacks the earlier
   * entries.
   */
  void copyLog(String holderName, LogPosition target) throws IOException {
    var failures = new ArrayList<CatchUpException>();
    for (String peerName :
        ImmutableSet.<String>builder().add(holderName).addAll(context.getPeerNames()).build()) {
      try (var admission = new CopyAdmission(context, client)) {
        copyFromPeer(peerName, target, admission);
        return;
      } catch (CatchUpException e) {
        failures.add(e);
      }
    }
    throw failures.getFirst();
  }

  private void copyFromPeer(String peerName, LogPosition target, CopyAdmission admission)
      throws IOException {
    ShardLog log = context.log();
    var reader = new RemoteLogReader(client, peerName, target);
    long previousIndex = Math.min(log.getLastIndex(), target.index() - 1);
    long maxPreviousIndex = previousIndex;
    long backtrackCount = 1;
    while (!log.coversPosition(target)) {
      previousIndex = Math.max(previousIndex, log.getSnapshot().getIndex());
      maxPreviousIndex = Math.max(maxPreviousIndex, previousIndex);
      ReadLogResponse response = reader.readEntries(previousIndex, maxPreviousIndex);
      previousIndex = response.getPreviousIndex();
      if (response.hasSnapshot()) {
        // Invariant: the term is at least the one in which the snapshot's entries were committed,
        // so every leader that this replica accepts holds them.
        log.raiseTerm(response.getTerm());
        log.saveSnapshot(response.getSnapshot());
      } else if (response.getPreviousTerm() == log.getEntryTerm(previousIndex)) {
        appendMissingEntries(previousIndex, response.getEntriesList());
        previousIndex += response.getEntriesCount();
        if (response.getEntriesCount() > 0) {
          long entryBytes = response.getSerializedSize() / response.getEntriesCount();
          if ((target.index() - previousIndex) * entryBytes > BacklogScheduler.MIN_BACKLOG_BYTES) {
            admission.awaitAdmission();
          }
          reader.prefetchEntries(previousIndex, entryBytes);
        }
      } else {
        checkState(
            previousIndex > log.getSnapshot().getIndex(),
            "The log of node=%s conflicts with the committed index=%s",
            peerName,
            previousIndex);
        maxPreviousIndex = previousIndex - 1;
        backtrackCount *= BACKTRACK_FACTOR;
        previousIndex -= backtrackCount;
      }
    }
  }

  private void appendMissingEntries(long previousIndex, List<CopiedEntry> entries)
      throws IOException {
    ShardLog log = context.log();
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
