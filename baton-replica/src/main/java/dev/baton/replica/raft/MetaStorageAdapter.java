package dev.baton.replica.raft;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import dev.baton.storage.log.ShardLog;

/** Keeps the library's term and vote in the {@link ShardLog}. */
record MetaStorageAdapter(ShardLog log, StorageGuard guard, PendingVotes pendingVotes)
    implements RaftMetaStorage {
  @Override
  public long getTerm() {
    return log.getTerm();
  }

  @Override
  public PeerId getVotedFor() {
    String nodeName = log.getVotedFor();
    return nodeName.isEmpty() ? PeerId.emptyPeer() : PeerIds.toPeerId(nodeName);
  }

  @Override
  public boolean setTerm(long term) {
    return setTermAndVotedFor(term, getVotedFor());
  }

  @Override
  public boolean setVotedFor(PeerId peerId) {
    return setTermAndVotedFor(getTerm(), peerId);
  }

  @Override
  public boolean setTermAndVotedFor(long term, PeerId peerId) {
    String nodeName = peerId.isEmpty() ? "" : PeerIds.toNodeName(peerId.getEndpoint());
    return pendingVotes.trackWrite(() -> guard.runOperation(() -> log.saveVote(term, nodeName)));
  }

  @Override
  public boolean init(RaftMetaStorageOptions options) {
    return true;
  }

  @Override
  public void shutdown() {}
}
