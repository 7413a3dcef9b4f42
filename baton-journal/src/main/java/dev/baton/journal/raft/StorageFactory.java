package dev.baton.journal.raft;

import com.alipay.sofa.jraft.JRaftServiceFactory;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import dev.baton.journal.log.ShardLog;
import dev.baton.journal.store.RocksStateStore;

/** Gives the library its storage interfaces, all backed by one {@link ShardLog}. */
record StorageFactory(ShardLog log, RocksStateStore store, StorageGuard guard)
    implements JRaftServiceFactory {
  @Override
  public LogStorage createLogStorage(String uri, RaftOptions options) {
    return new LogStorageAdapter(log, createLogEntryCodecFactory(), guard);
  }

  @Override
  public SnapshotStorage createSnapshotStorage(NodeOptions options) {
    return new SnapshotStorageAdapter(log, store, guard);
  }

  @Override
  public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions options) {
    return new MetaStorageAdapter(log, guard);
  }

  @Override
  public LogEntryCodecFactory createLogEntryCodecFactory() {
    return LogEntryV2CodecFactory.getInstance();
  }
}
