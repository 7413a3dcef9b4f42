package dev.baton.journal.raft;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.journal.log.EntryLocation;
import dev.baton.journal.log.LogRecord;
import dev.baton.journal.log.RecordType;
import dev.baton.journal.log.ShardLog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps the library's entries in the {@link ShardLog}. */
final class LogStorageAdapter implements LogStorage {
  static final LogEntryCodecFactory CODEC = LogEntryV2CodecFactory.getInstance();

  private final ShardLog log;
  private final StorageGuard guard;
  private final List<ConfigurationEntry> initialConfigurations = new ArrayList<>();

  /** Reads the disk here, because a node whose {@link #init} has failed cannot be shut down. */
  LogStorageAdapter(ShardLog log, StorageGuard guard) {
    this.log = log;
    this.guard = guard;
    // The library adds the snapshot's configuration itself.
    for (long index = log.getSnapshot().getIndex() + 1; index <= log.getLastIndex(); index++) {
      LogEntry entry = requireNonNull(getEntry(index));
      if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION) {
        var configuration = new Configuration(entry.getPeers(), entry.getLearners());
        Configuration oldConfiguration =
            entry.getOldPeers() == null
                ? new Configuration()
                : new Configuration(entry.getOldPeers(), entry.getOldLearners());
        initialConfigurations.add(
            new ConfigurationEntry(entry.getId(), configuration, oldConfiguration));
      }
    }
  }

  @Override
  public boolean init(LogStorageOptions options) {
    initialConfigurations.forEach(options.getConfigurationManager()::add);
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

  @Override
  public @Nullable LogEntry getEntry(long index) {
    EntryLocation location = log.findEntry(index);
    if (location == null) {
      return null;
    }
    if (location.type() == RecordType.CONFIGURATION) {
      return CODEC.decoder().decode(readPayload(index, location).toByteArray());
    }
    // The library fetches an entry for its term at every heartbeat, so the payload is read on
    // demand.
    Supplier<ByteBuffer> data =
        Suppliers.memoize(() -> ByteBuffer.wrap(readPayload(index, location).toByteArray()));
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
    return guard.runOperation(() -> log.appendEntries(records)) ? entries.size() : 0;
  }

  @Override
  public boolean truncatePrefix(long firstRetainedIndex) {
    return guard.runOperation(() -> log.truncatePrefix(firstRetainedIndex));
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
        UnsafeByteOperations.unsafeWrap(
            data ? entry.getData() : ByteBuffer.wrap(CODEC.encoder().encode(entry))));
  }

  private ByteString readPayload(long index, EntryLocation location) {
    var payload = new AtomicReference<>(ByteString.EMPTY);
    boolean read = guard.runOperation(() -> payload.set(log.readPayload(index, location)));
    checkState(read, "Cannot read index=%s of shard=%s", index, log.getShard());
    return requireNonNull(payload.get());
  }
}
