package dev.baton.replica.raft;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.storage.SnapshotThrottle;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.google.common.collect.Lists;
import com.google.protobuf.Message;
import dev.baton.storage.format.SnapshotDescriptor;
import dev.baton.storage.format.VoterConfiguration;
import dev.baton.storage.log.ShardLog;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Presents snapshots without files to the library. Saving one flushes the state store and writes a
 * descriptor to the log. A peer that needs the state copies a checkpoint made on demand.
 */
final class SnapshotStorageAdapter implements SnapshotStorage {
  private static final String NO_FILES_MESSAGE = "The library does not handle snapshot files";
  static final Duration SYNC_TIMEOUT = Duration.ofSeconds(30);

  private final ShardLog log;
  private final ListenerStateMachine stateMachine;
  private final StorageGuard guard;

  SnapshotStorageAdapter(ShardLog log, ListenerStateMachine stateMachine, StorageGuard guard) {
    this.log = log;
    this.stateMachine = stateMachine;
    this.guard = guard;
  }

  @Override
  public SnapshotWriter create() {
    return new DescriptorWriter();
  }

  @Override
  public @Nullable SnapshotReader open() {
    SnapshotDescriptor snapshot = log.getSnapshot();
    return snapshot.getIndex() == 0 ? null : new DescriptorReader(snapshot);
  }

  @Override
  public SnapshotReader copyFrom(String uri, SnapshotCopierOptions options) {
    throw new UnsupportedOperationException(NO_FILES_MESSAGE);
  }

  @Override
  public SnapshotCopier startToCopyFrom(String uri, SnapshotCopierOptions options) {
    throw new UnsupportedOperationException(NO_FILES_MESSAGE);
  }

  @Override
  public boolean setFilterBeforeCopyRemote() {
    return false;
  }

  @Override
  public void setSnapshotThrottle(SnapshotThrottle throttle) {}

  @Override
  public boolean init(@Nullable Void options) {
    return true;
  }

  @Override
  public void shutdown() {}

  private void saveSnapshot(SnapshotMeta metadata) throws IOException {
    long storeAppliedIndex = stateMachine.flushState();
    // An entry that two other replicas have committed can be applied before it is synced here.
    log.awaitEntry(metadata.getLastIncludedIndex(), SYNC_TIMEOUT);
    log.saveSnapshot(
        SnapshotDescriptor.newBuilder()
            .setCommittedIndex(log.getCommittedIndex())
            .setIndex(metadata.getLastIncludedIndex())
            .setTerm(metadata.getLastIncludedTerm())
            .setStoreAppliedIndex(storeAppliedIndex)
            .setConfiguration(
                PeerIds.toVoterConfiguration(
                    Lists.transform(metadata.getPeersList(), PeerId::parsePeer),
                    Lists.transform(metadata.getOldPeersList(), PeerId::parsePeer)))
            .build());
  }

  private final class DescriptorWriter extends SnapshotWriter {
    @Override
    public boolean saveMeta(SnapshotMeta metadata) {
      return guard.runOnPlatformThread(() -> saveSnapshot(metadata));
    }

    @Override
    public boolean addFile(String fileName, Message fileMetadata) {
      throw new UnsupportedOperationException(NO_FILES_MESSAGE);
    }

    @Override
    public boolean removeFile(String fileName) {
      throw new UnsupportedOperationException(NO_FILES_MESSAGE);
    }

    @Override
    public String getPath() {
      return "";
    }

    @Override
    public Set<String> listFiles() {
      return Set.of();
    }

    @Override
    public Message getFileMeta(String fileName) {
      throw new UnsupportedOperationException(NO_FILES_MESSAGE);
    }

    @Override
    public boolean init(@Nullable Void options) {
      return true;
    }

    @Override
    public void shutdown() {}

    @Override
    public void close(boolean keepDataOnError) {}

    @Override
    public void close() {}
  }

  private static final class DescriptorReader extends SnapshotReader {
    private final SnapshotDescriptor snapshot;

    DescriptorReader(SnapshotDescriptor snapshot) {
      this.snapshot = snapshot;
    }

    @Override
    public SnapshotMeta load() {
      VoterConfiguration voters = snapshot.getConfiguration();
      return SnapshotMeta.newBuilder()
          .setLastIncludedIndex(snapshot.getIndex())
          .setLastIncludedTerm(snapshot.getTerm())
          .addAllPeers(
              Lists.transform(PeerIds.toPeerIds(voters.getVoterNamesList()), PeerId::toString))
          .addAllOldPeers(
              Lists.transform(PeerIds.toPeerIds(voters.getOldVoterNamesList()), PeerId::toString))
          .build();
    }

    @Override
    public String generateURIForCopy() {
      return "";
    }

    @Override
    public String getPath() {
      return "";
    }

    @Override
    public Set<String> listFiles() {
      return Set.of();
    }

    @Override
    public Message getFileMeta(String fileName) {
      throw new UnsupportedOperationException(NO_FILES_MESSAGE);
    }

    @Override
    public boolean init(@Nullable Void options) {
      return true;
    }

    @Override
    public void shutdown() {}

    @Override
    public void close() {}
  }
}
