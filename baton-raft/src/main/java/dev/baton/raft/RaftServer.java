package dev.baton.raft;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * The replicas of one server. One thread owns it: it passes in any number of inputs, then calls
 * {@link #flush} and carries out the output. All shards share that output's sync and envelopes.
 *
 * <p>After a failed write, the caller must not report that batch or a later one as synced, and must
 * discard this object. A violated invariant stops only its replica: see {@link
 * Event.ReplicaFailed}.
 */
public final class RaftServer {
  private static final long MAX_INCARNATION = 1L << 62;

  /** For a follower that no commit waits for. A failure of the faster one costs this much more. */
  private static final long BATCH_INTERVAL_MILLIS = 20;

  private final ServerContext context;
  private final Map<Integer, Replica> replicasByShard = new TreeMap<>();

  /** The replicas with an input since their last poll. */
  private final Set<Replica> changedReplicas = new LinkedHashSet<>();

  /** The replicas that wait for a timeout. No other is visited by a tick. */
  private final Set<Replica> waitingReplicas = new LinkedHashSet<>();

  /** The replicas with unsynced writes. No other is visited by a sync. */
  private final Set<Replica> syncingReplicas = new LinkedHashSet<>();

  private final Map<Integer, Long> claimedTermByShard = new TreeMap<>();
  private final Stopwatch sinceBatch;
  private Envelope.Claims claims;
  private boolean haveClaimsChanged;

  /**
   * Creates a server without replicas.
   *
   * @param incarnation a random value from 0 to 2^62, drawn anew for each instance. Nonces count up
   *     from it, so that no reply to an earlier instance is accepted.
   * @param nowMillis the time on a monotonic clock
   * @param wallClock returns milliseconds since the epoch. It only dates a {@link Lineage.Branch}.
   */
  public RaftServer(
      String name, RaftOptions options, long incarnation, long nowMillis, LongSupplier wallClock) {
    checkArgument(
        incarnation >= 0 && incarnation <= MAX_INCARNATION,
        "incarnation=%s must be between 0 and 2^62",
        incarnation);
    context = new ServerContext(name, options, incarnation, nowMillis, wallClock);
    sinceBatch = new Stopwatch(context);
    claims = new Envelope.Claims(context.generateId(), Map.of());
  }

  /**
   * Starts a replica. Committed entries are reported from its snapshot on.
   *
   * <p>A store that is ahead of the log becomes the snapshot. The replica is a witness if the store
   * is behind the snapshot.
   *
   * @param store describes the last entry that the caller's store includes, or is {@link
   *     Snapshot#EMPTY}. See {@link StoredLog#conflictsWith}.
   */
  public Replica addReplica(
      int shard, StoredLog storedLog, Snapshot store, Assignment assignment, long nowMillis) {
    checkArgument(
        !storedLog.conflictsWith(store),
        "store=%s conflicts with the log of shard=%s",
        store,
        shard);
    checkArgument(!replicasByShard.containsKey(shard), "shard=%s already has a replica", shard);
    context.advanceTime(nowMillis);
    var replica =
        new Replica(
            new ReplicaState(context, shard, storedLog, store, assignment), changedReplicas::add);
    replicasByShard.put(shard, replica);
    changedReplicas.add(replica);
    return replica;
  }

  /** Stops a replica. Its writes must be flushed and synced before the shard is added again. */
  public void removeReplica(int shard) {
    Replica replica = replicasByShard.remove(shard);
    checkArgument(replica != null, "shard=%s has no replica", shard);
    replica.markRemoved();
    changedReplicas.remove(replica);
    waitingReplicas.remove(replica);
    syncingReplicas.remove(replica);
    updateClaim(shard, 0);
  }

  /** Ends the heartbeats to a server that has left the cluster. */
  public void removePeer(String peerName) {
    context.peersByName.remove(peerName);
    wakeAllReplicas();
  }

  /**
   * Treats {@code peerName} as a failed leader although it answers. Once a majority of a shard does
   * so, it elects another leader, without the cooperation of that server. That server is elected
   * again only if no other has been for {@link RaftOptions#replicaTimeoutMillis}.
   */
  public void setDistrusted(String peerName, boolean isDistrusted) {
    checkArgument(!peerName.equals(context.name), "peerName=%s is this server", peerName);
    context.getPeer(peerName).isDistrusted = isDistrusted;
    wakeAllReplicas();
  }

  /** Returns whether {@code peerName} has not answered within the failure timeout. */
  public boolean hasFailed(String peerName) {
    return context.getPeer(peerName).hasFailed();
  }

  /**
   * While {@code isPaused}, {@code peerName} gets three failure timeouts, from the next tick on.
   */
  public void setPaused(String peerName, boolean isPaused) {
    context.getPeer(peerName).isPaused = isPaused;
  }

  /** Sets the time of the next proposals. Unlike {@link #tick}, it visits no replica. */
  public void advanceTime(long nowMillis) {
    context.advanceTime(nowMillis);
  }

  /** Advances the timeouts. Call it several times in each heartbeat interval. */
  public void tick(long nowMillis) {
    context.advanceTime(nowMillis);
    if (sinceBatch.isDue(BATCH_INTERVAL_MILLIS)) {
      sinceBatch.restart();
      context.isBatchDue = true;
    }
    changedReplicas.addAll(waitingReplicas);
    for (Peer peer : context.peersByName.values()) {
      if (peer.updateHealth()) {
        wakeAllReplicas();
      }
    }
  }

  /** Handles an envelope that arrived at or before {@code nowMillis}. */
  public void receiveEnvelope(Envelope envelope, long nowMillis) {
    checkArgument(
        envelope.recipientName().equals(context.name)
            && !envelope.senderName().equals(context.name),
        "server=%s cannot receive an envelope from senderName=%s to recipientName=%s",
        context.name,
        envelope.senderName(),
        envelope.recipientName());
    context.advanceTime(nowMillis);
    Peer peer = context.getPeer(envelope.senderName());
    if (peer.recordEnvelope(envelope)) {
      wakeAllReplicas();
    }
    for (Message message : envelope.messages()) {
      Replica replica = replicasByShard.get(message.shard());
      if (replica != null) {
        replica.receiveMessage(envelope.senderName(), message);
      } else if (message.body() instanceof Message.VoteRequest request) {
        // A candidate would otherwise wait for this live server as for a slow disk.
        var refusal = Message.VoteResponse.createRefusal(request);
        peer.enqueueMessage(
            new Message(message.shard(), message.term(), LineagePosition.EMPTY, refusal));
      } else if (message.body() instanceof Message.CopyRequest request) {
        var refusal = new Message.CopyRefusal(request.requestId());
        peer.enqueueMessage(
            new Message(message.shard(), message.term(), LineagePosition.EMPTY, refusal));
      }
    }
  }

  /** Records that the writes of all batches up to {@code batchId} are durable. */
  public void completeSync(long batchId) {
    checkArgument(batchId < context.openBatchId, "batchId=%s has not been flushed", batchId);
    context.recordSync(batchId);
    changedReplicas.addAll(syncingReplicas);
    syncingReplicas.clear();
  }

  /** Returns the writes, envelopes and events that the inputs since the last call have caused. */
  public Output flush() {
    for (Replica replica : changedReplicas) {
      if (replica.poll()) {
        waitingReplicas.add(replica);
      } else {
        waitingReplicas.remove(replica);
      }
      if (replica.isAwaitingSync()) {
        syncingReplicas.add(replica);
      }
      updateClaim(replica.getShard(), replica.getClaimedTerm());
    }
    changedReplicas.clear();
    context.isBatchDue = false;
    var output =
        new Output(
            context.closeBatch(),
            List.copyOf(context.writes),
            takeEnvelopes(),
            List.copyOf(context.events));
    context.writes.clear();
    context.events.clear();
    return output;
  }

  private List<Envelope> takeEnvelopes() {
    if (haveClaimsChanged) {
      haveClaimsChanged = false;
      claims = new Envelope.Claims(context.generateId(), ImmutableMap.copyOf(claimedTermByShard));
    }
    var envelopes = new ArrayList<Envelope>();
    for (Peer peer : context.peersByName.values()) {
      Envelope envelope = peer.takeEnvelope(claims);
      if (envelope != null) {
        envelopes.add(envelope);
      }
    }
    return envelopes;
  }

  private void updateClaim(int shard, long term) {
    Long previousTerm =
        term == 0 ? claimedTermByShard.remove(shard) : claimedTermByShard.put(shard, term);
    haveClaimsChanged |= term != (previousTerm == null ? 0 : previousTerm);
  }

  private void wakeAllReplicas() {
    changedReplicas.addAll(replicasByShard.values());
  }
}
