package dev.baton.storage.log;

import com.google.protobuf.ByteString;
import dev.baton.raft.Configuration;
import dev.baton.raft.Entry;
import dev.baton.raft.HardState;
import dev.baton.raft.LogPosition;
import dev.baton.raft.Snapshot;
import dev.baton.raft.Write;
import java.io.IOException;
import java.util.List;

/** Saves single writes of the Raft core, and blocks until they are synced. */
final class LogOperations {
  private LogOperations() {}

  static void saveVote(ShardLog log, long term, String candidateName) throws IOException {
    HardState state = log.getHardState();
    log.saveWrites(
        new Write.SaveHardState(
            log.getShard(),
            new HardState(
                term,
                candidateName,
                state.commitIndex(),
                state.hasLostRecords(),
                state.lossTerms())));
  }

  static void markJoined(ShardLog log) throws IOException {
    log.saveWrites(
        new Write.SaveHardState(log.getShard(), log.getHardState().withLostRecords(false)),
        new Write.MarkJoined(log.getShard()));
  }

  static Entry createEntry(long index, ByteString payload) {
    return new Entry(1, index, new EntryPayload(payload));
  }

  static void appendEntries(ShardLog log, List<Entry> entries) throws IOException {
    log.saveWrites(new Write.AppendEntries(log.getShard(), entries));
  }

  /** Removes every entry unless the log holds the snapshot's last one. */
  static void saveSnapshot(ShardLog log, long index, long term) throws IOException {
    var snapshot = new Snapshot(new LogPosition(term, index), Configuration.UNKNOWN, index);
    log.saveWrites(
        new Write.SaveSnapshot(log.getShard(), snapshot, log.getEntryTerm(index) != term));
  }
}
