package dev.baton.replica.raft;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.storage.format.VoterConfiguration;
import dev.baton.storage.log.EntryLocation;
import dev.baton.storage.log.LogRecord;
import dev.baton.storage.log.RecordType;
import dev.baton.storage.log.ShardLog;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the library's entries in the {@link ShardLog}.
 *
 * @param appendListener receives the payload of each data entry before it is written
 */
record LogStorageAdapter(
    ShardLog log,
    StorageGuard guard,
    EntryPrefetcher prefetcher,
    Consumer<ByteString> appendListener)
    implements LogStorage {
  // The library adds the snapshot's configuration itself.
  @Override
  public boolean init(LogStorageOptions options) {
    log.setFirstRequiredIndex(0);
    log.getVoterHistory()
        .entriesByIndex()
        .forEach(
            (index, voters) ->
                options
                    .getConfigurationManager()
                    .add(
                        new ConfigurationEntry(
                            new LogId(index, log.getEntryTerm(index)),
                            new Configuration(PeerIds.toPeerIds(voters.getVoterNamesList())),
                            new Configuration(PeerIds.toPeerIds(voters.getOldVoterNamesList())))));
    return true;
  }

  @Override
  public long getFirstLogIndex() {
    return log.getFirstIndex();
  }

  @Override
  public long getLastLogIndex() {
    return log.getLastIndex();
  }

  // Must not throw: an exception here makes the library's apply thread miss its shutdown.
  @Override
  public @Nullable LogEntry getEntry(long index) {
    EntryLocation location = log.findEntry(index);
    if (location == null) {
      return null;
    }
    VoterConfiguration voters = log.findConfiguration(index);
    if (voters != null) {
      return createConfigurationEntry(new LogId(index, location.term()), voters);
    }
    // The library fetches an entry for its term at every heartbeat, so the payload is read on
    // demand.
    Supplier<ByteBuffer> data = Suppliers.memoize(() -> prefetcher.readPayload(index, location));
    var entry =
        new LogEntry(EntryType.ENTRY_TYPE_DATA) {
          @Override
          public ByteBuffer getData() {
            return data.get();
          }
        };
    entry.setId(new LogId(index, location.term()));
    return entry;
  }

  @Deprecated
  @Override
  public long getTerm(long index) {
    return Math.max(0, log.getEntryTerm(index));
  }

  @Override
  public boolean appendEntry(LogEntry entry) {
    return appendEntries(List.of(entry)) == 1;
  }

  @Override
  public int appendEntries(List<LogEntry> entries) {
    List<LogRecord> records = entries.stream().map(this::createRecord).toList();
    for (LogRecord record : records) {
      if (record.type() == RecordType.DATA) {
        appendListener.accept(record.payload());
      }
    }
    return guard.runOperation(() -> log.appendEntries(records)) ? entries.size() : 0;
  }

  // LogRetention releases the entries later.
  @Override
  public boolean truncatePrefix(long firstRetainedIndex) {
    return guard.runOperation(() -> log.setFirstRequiredIndex(firstRetainedIndex));
  }

  @Override
  public boolean truncateSuffix(long lastRetainedIndex) {
    return guard.runOperation(() -> log.truncateSuffix(lastRetainedIndex));
  }

  @Override
  public boolean reset(long nextLogIndex) {
    throw new UnsupportedOperationException("Snapshots are installed while the node is stopped");
  }

  @Override
  public void shutdown() {}

  private LogRecord createRecord(LogEntry entry) {
    boolean data = entry.getType() == EntryType.ENTRY_TYPE_DATA;
    return new LogRecord(
        data ? RecordType.DATA : RecordType.CONFIGURATION,
        log.getShard(),
        entry.getId().getIndex(),
        entry.getId().getTerm(),
        data
            ? UnsafeByteOperations.unsafeWrap(entry.getData())
            : PeerIds.toVoterConfiguration(
                    entry.getPeers(), Objects.requireNonNullElse(entry.getOldPeers(), List.of()))
                .toByteString());
  }

  private static LogEntry createConfigurationEntry(LogId id, VoterConfiguration voters) {
    var entry = new LogEntry(EntryType.ENTRY_TYPE_CONFIGURATION);
    entry.setId(id);
    entry.setPeers(PeerIds.toPeerIds(voters.getVoterNamesList()));
    entry.setOldPeers(PeerIds.toPeerIds(voters.getOldVoterNamesList()));
    return entry;
  }
}
