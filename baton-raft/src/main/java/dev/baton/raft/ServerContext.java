package dev.baton.raft;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;

/** What the replicas of one server share: time, identifiers, peers and the next output. */
final class ServerContext {
  final String name;
  final RaftOptions options;
  final long incarnation;
  final LongSupplier wallClock;

  /** Seeded by the incarnation, so equal inputs give equal outputs. */
  final SplittableRandom random;

  final Map<String, Peer> peersByName = new LinkedHashMap<>();
  final List<Write> writes = new ArrayList<>();
  final List<Event> events = new ArrayList<>();

  /** Runs from the last moment at which any peer counted as failed. */
  final Stopwatch sincePeerFailure = new Stopwatch(this);

  /** The batch that {@link #writes} will form. Invariant: syncedBatchId < openBatchId. */
  long openBatchId = 1;

  long syncedBatchId;

  /**
   * True from certain ticks until the next flush, which sends the deferred appends of all shards.
   */
  boolean isBatchDue;

  /** The caller's monotonic clock at the latest input. */
  private long monotonicMillis;

  /** The clock of all timeouts. It omits pauses of this process, which are no peer's silence. */
  private long timerMillis;

  private long lastId;
  private long lastWrittenBatchId;

  /** Runs while writes are unsynced, from the later of the first one and the last sync. */
  private final Stopwatch sinceSyncProgress = new Stopwatch(this);

  ServerContext(
      String name, RaftOptions options, long incarnation, long nowMillis, LongSupplier wallClock) {
    this.name = name;
    this.options = options;
    this.incarnation = incarnation;
    this.wallClock = wallClock;
    random = new SplittableRandom(incarnation);
    this.monotonicMillis = nowMillis;
    this.lastId = incarnation;
  }

  void advanceTime(long nowMillis) {
    checkArgument(
        nowMillis >= monotonicMillis,
        "nowMillis=%s is before the previous time %s",
        nowMillis,
        monotonicMillis);
    timerMillis += Math.min(nowMillis - monotonicMillis, options.heartbeatIntervalMillis());
    monotonicMillis = nowMillis;
  }

  long getMonotonicMillis() {
    return monotonicMillis;
  }

  long getTimerMillis() {
    return timerMillis;
  }

  /** Ends the open batch, and returns its ID. */
  long closeBatch() {
    if (!writes.isEmpty()) {
      lastWrittenBatchId = openBatchId;
      sinceSyncProgress.setRunning(true);
    }
    return openBatchId++;
  }

  void recordSync(long batchId) {
    if (batchId > syncedBatchId) {
      syncedBatchId = batchId;
      sinceSyncProgress.stop();
      sinceSyncProgress.setRunning(syncedBatchId < lastWrittenBatchId);
    }
  }

  /** Returns whether writes have been pending for {@code durationMillis} without any sync. */
  boolean isDiskStalledFor(long durationMillis) {
    return sinceSyncProgress.hasReached(durationMillis);
  }

  /** Returns increasing positive values that no other process of this server has used. */
  long generateId() {
    return ++lastId;
  }

  /** Returns the peer called {@code peerName}. Heartbeats to it start with the first call. */
  Peer getPeer(String peerName) {
    Peer peer = peersByName.get(peerName);
    if (peer == null) {
      peer = new Peer(peerName, this);
      peersByName.put(peerName, peer);
    }
    return peer;
  }
}
