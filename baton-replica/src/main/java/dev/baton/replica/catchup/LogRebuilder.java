package dev.baton.replica.catchup;

import static com.google.common.base.Preconditions.checkState;

import dev.baton.core.rejoin.LogPosition;
import dev.baton.core.rejoin.LossTerms;
import dev.baton.core.state.HistoryCatalog;
import dev.baton.replica.raft.ReplicaContext;
import dev.baton.storage.format.SnapshotDescriptor;
import dev.baton.storage.format.VoterConfiguration;
import dev.baton.storage.log.LogRecord;
import dev.baton.storage.log.RecordType;
import dev.baton.storage.log.ShardLog;
import dev.baton.storage.store.RocksStateStore;
import dev.baton.storage.store.StoreDirectory;
import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces what every log lacks after a loss, while no majority of the voters has joined.
 *
 * @param voterNames the voters according to the membership
 */
record LogRebuilder(
    ReplicaContext context, StoreDirectory storeDirectory, List<String> voterNames) {
  private static final Logger logger = LoggerFactory.getLogger(LogRebuilder.class);

  /**
   * Returns {@link LogPosition#EMPTY} unless this node is a voter whose store is ahead of its log.
   */
  LogPosition readStorePosition() {
    RocksStateStore store = storeDirectory.getStore();
    long index = store.getAppliedIndex();
    return index > context.log().getLastIndex() && voterNames.contains(context.nodeName())
        ? new LogPosition(HistoryCatalog.readLastTerm(store), index)
        : LogPosition.EMPTY;
  }

  /** A store holds only committed entries, so it can stand for them. */
  void saveStoreAsSnapshot() throws IOException {
    LogPosition position = readStorePosition();
    checkState(
        position.term() > 0,
        "The store of shard=%s has no applied entry after the log",
        context.getShard());
    logger.warn("shard={} continues from its store at {}", context.getShard(), position);
    storeDirectory.getStore().flush();
    context.log().raiseTerm(position.term());
    context
        .log()
        .saveSnapshot(
            SnapshotDescriptor.newBuilder()
                .setIndex(position.index())
                .setTerm(position.term())
                .setStoreAppliedIndex(position.index())
                .setConfiguration(createConfiguration())
                .build());
  }

  /** Repeats the result of the lost moves, in a {@code term} that no log has reached. */
  void appendAssignedVoters(long term) throws IOException {
    ShardLog log = context.log();
    long index = log.getLastIndex() + 1;
    logger.warn(
        "shard={} continues with voters={} after index={}", log.getShard(), voterNames, index - 1);
    log.raiseTerm(term);
    // Otherwise a peer would take the entry for one that a leader wrote after the loss.
    log.raiseLossTerms(new LossTerms(term, 0));
    // Only a log with this entry can win an election, so no voter has to ask the removed ones.
    log.saveSnapshot(log.getSnapshot().toBuilder().setCommittedIndex(index).build());
    log.appendEntries(
        List.of(
            new LogRecord(
                RecordType.CONFIGURATION,
                log.getShard(),
                index,
                term,
                createConfiguration().toByteString())));
  }

  private VoterConfiguration createConfiguration() {
    return VoterConfiguration.newBuilder().addAllVoterNames(voterNames).build();
  }
}
