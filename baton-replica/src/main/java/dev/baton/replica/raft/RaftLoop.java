package dev.baton.replica.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.baton.raft.Assignment;
import dev.baton.raft.Envelope;
import dev.baton.raft.Event;
import dev.baton.raft.Output;
import dev.baton.raft.RaftOptions;
import dev.baton.raft.RaftServer;
import dev.baton.raft.Replica;
import dev.baton.raft.Snapshot;
import dev.baton.raft.StoredLog;
import dev.baton.raft.Write;
import dev.baton.storage.log.SharedLog;
import dev.baton.transport.PeerTransport;
import java.io.Closeable;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that owns a server's {@link RaftServer}. It runs the queued inputs, then passes the
 * output of all shards on at once. It waits for neither a disk, a socket nor a listener.
 *
 * <p>Methods that are not public are confined to that thread. The queue is bounded at its sources:
 * by each leader's uncommitted entries, by the read rounds, and by {@link #MAX_QUEUED_BYTES}.
 */
public final class RaftLoop implements Executor, Closeable {
  private static final Logger logger = LoggerFactory.getLogger(RaftLoop.class);

  static final long CHECK_INTERVAL_MILLIS = 50;

  // A shard has up to 8 MiB and one entry in flight, so it never reaches the limit on those.
  static final RaftOptions OPTIONS =
      RaftOptions.DEFAULT.withSizeLimits(
          /* messageBytes= */ 1 << 20,
          /* inflightBytes= */ 4 << 20,
          /* uncommittedBytes= */ 64 << 20,
          /* cachedBytes= */ 2 << 20);

  private static final int MAX_INPUTS_PER_FLUSH = 256;
  private static final long MAX_QUEUED_BYTES = 256 << 20;
  private static final Duration FORMER_PEER_TIMEOUT = Duration.ofMinutes(1);
  private static final CompletableFuture<ByteString> EMPTY_REPLY =
      CompletableFuture.completedFuture(ByteString.EMPTY);

  private final String nodeName;
  private final SharedLog log;
  private final PeerTransport transport;
  private final EnvelopeSender sender;
  private final BatchWriter writer;
  private final PassSchedule schedule = new PassSchedule();
  private final Queue<Runnable> inputs = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final Map<Integer, RaftNode> nodesByShard = new HashMap<>();
  private final Set<String> failedPeerNames = new HashSet<>();
  private final Thread thread;

  private RaftServer server;

  private volatile long nextTickNanos = System.nanoTime();
  private long nextCheckMillis = getNowMillis();

  // A server whose disk has stalled is silent, so that no election waits for its vote.
  private boolean isDiskStalled;

  // False while the thread runs a pass or waits for its interval, after which it polls the queue.
  private volatile boolean needsWakeUp;

  private volatile boolean isClosed;

  public RaftLoop(String nodeName, SharedLog log, PeerTransport transport) {
    this.nodeName = nodeName;
    this.log = log;
    this.transport = transport;
    server = createServer(nodeName);
    sender = new EnvelopeSender(transport, OPTIONS.heartbeatIntervalMillis());
    writer =
        new BatchWriter(log, this, batchId -> server.completeSync(batchId), this::failAllNodes);
    thread = Thread.ofPlatform().name("raft").daemon().unstarted(this::runUntilClosed);
    transport.registerHandler(EnvelopeSender.SERVICE_ID, this::enqueueEnvelope);
    thread.start();
  }

  /** Queues an input. If it throws, every replica restarts. See {@link #runForNode}. */
  @Override
  public void execute(Runnable input) {
    enqueueInput(input, () -> true);
  }

  /** Like {@link #execute}, but a tick that is imminent takes the proposals of all threads. */
  public void executeProposal(Runnable input) {
    enqueueInput(input, () -> !PassSchedule.isTickImminent(nextTickNanos, System.nanoTime()));
  }

  /** An input that is not urgent once it has been queued waits for the next pass. */
  private void enqueueInput(Runnable input, BooleanSupplier isUrgent) {
    if (!isClosed) {
      inputs.add(input);
      if (needsWakeUp && isUrgent.getAsBoolean()) {
        needsWakeUp = false;
        LockSupport.unpark(thread);
      }
    }
  }

  /** Every node must have stopped. */
  @Override
  public void close() {
    isClosed = true;
    LockSupport.unpark(thread);
    Uninterruptibles.joinUninterruptibly(thread);
  }

  static long getNowMillis() {
    return Math.floorDiv(System.nanoTime(), MILLISECONDS.toNanos(1));
  }

  Replica addNode(RaftNode node, StoredLog storedLog, Snapshot store, Assignment assignment) {
    Replica replica =
        server.addReplica(node.getShard(), storedLog, store, assignment, getNowMillis());
    nodesByShard.put(node.getShard(), node);
    return replica;
  }

  /** Runs {@code action}. If it throws, only {@code node} stops. */
  void runForNode(RaftNode node, Consumer<RaftNode> action) {
    try {
      action.accept(node);
    } catch (RuntimeException e) {
      stopNode(node, e);
    }
  }

  /** Takes {@code node} out of the core. Its writes so far are still saved. */
  void stopNode(RaftNode node, Throwable reason) {
    if (nodesByShard.remove(node.getShard(), node)) {
      server.removeReplica(node.getShard());
    }
    node.abandonCore(reason);
  }

  /** Completes once the writes of every flush so far are synced or have failed. */
  CompletableFuture<Void> awaitWrites() {
    return writer.awaitWrites();
  }

  /** Completes {@code removal} once no write of {@code node} is in progress. */
  void removeNode(RaftNode node, CompletableFuture<Void> removal) {
    try {
      stopNode(node, new CancellationException("The replica has stopped"));
      flushOutput();
    } finally {
      var _ = awaitWrites().thenRun(() -> removal.complete(null));
    }
  }

  /** Makes the core's clock current. It counts as the time of the proposals so far. */
  void advanceTime() {
    server.advanceTime(getNowMillis());
  }

  boolean isDiskSlow() {
    return log.isLastWriteSlow();
  }

  boolean isServerAlive(String name) {
    return name.equals(nodeName) || !server.hasFailed(name);
  }

  private CompletableFuture<ByteString> enqueueEnvelope(String senderName, ByteString bytes) {
    // To Raft, an envelope over the limit is lost.
    if (queuedBytes.get() < MAX_QUEUED_BYTES) {
      Envelope envelope = EnvelopeCodec.decodeEnvelope(senderName, nodeName, bytes);
for (var message : envelope.messages()) if (message.body() instanceof dev.baton.raft.Message.Append traced) for (var e : traced.entries()) dev.baton.protocol.StageTrace.entry("v" + nodeName.charAt(0), message.shard(), e.index(), System.nanoTime());
      int sizeBytes = bytes.size();
      queuedBytes.addAndGet(sizeBytes);
      boolean isHeartbeat = envelope.messages().isEmpty() && envelope.claims() == null;
      enqueueInput(
          () -> {
            queuedBytes.addAndGet(-sizeBytes);
            receiveEnvelope(envelope);
          },
          () -> !isHeartbeat);
    }
    return EMPTY_REPLY;
  }

  private void receiveEnvelope(Envelope envelope) {
    if (!isDiskStalled) {
      envelope
          .messages()
          .removeIf(
              message -> {
                RaftNode node = nodesByShard.get(message.shard());
                return node != null && !node.admitMessage(message);
              });
      server.receiveEnvelope(envelope, getNowMillis());
    }
  }

  private void runUntilClosed() {
    while (!isClosed) {
      needsWakeUp = false;
      long startNanos = System.nanoTime();
      int inputCount = 0;
      try {

        boolean isTickDue = startNanos - nextTickNanos >= 0;
        if (isTickDue) {

          nextTickNanos = schedule.getNextTickNanos(startNanos);
        }
        for (Runnable input;
            inputCount < MAX_INPUTS_PER_FLUSH && (input = inputs.poll()) != null; ) {
          inputCount++;
          input.run();
        }
        if (isTickDue) {
          runTick();
        }
        flushOutput();
      } catch (RuntimeException | Error e) {
        failAllNodes(e);
      }
      if (inputCount < MAX_INPUTS_PER_FLUSH) {
        awaitNextPass(
            inputCount == 0 ? startNanos : schedule.finishPass(startNanos, System.nanoTime()));
      }
    }
  }

  private void awaitNextPass(long earliestNanos) {
    long latestNanos = writer.getDeadlineNanos(nextTickNanos);
    long nowNanos = System.nanoTime();
    LockSupport.parkNanos(Math.min(earliestNanos - nowNanos, latestNanos - nowNanos));
    needsWakeUp = true;
    if (inputs.isEmpty() && !isClosed) {
      LockSupport.parkNanos(latestNanos - System.nanoTime());
    }
  }

  private void runTick() {
    long nowMillis = getNowMillis();
    isDiskStalled = log.isStalled();
    sender.getPeerNames().forEach(name -> server.setPaused(name, transport.isPaused(name)));
    server.tick(nowMillis);
    sender.getPeerNames().forEach(this::logPeerHealth);
    runForAllNodes(RaftNode::handleTick);
    if (nowMillis >= nextCheckMillis) {
      nextCheckMillis =
          nowMillis + CHECK_INTERVAL_MILLIS - Math.floorMod(nowMillis, CHECK_INTERVAL_MILLIS);
      runForAllNodes(RaftNode::runChecks);

      removeFormerPeers();
    }
  }

  private void runForAllNodes(Consumer<RaftNode> action) {
    for (RaftNode node : List.copyOf(nodesByShard.values())) {
      runForNode(node, action);
    }
  }

  private void logPeerHealth(String peerName) {
    if (!server.hasFailed(peerName)) {
      if (failedPeerNames.remove(peerName)) {
        logger.info("node={} answers again", peerName);
      }
    } else if (failedPeerNames.add(peerName)) {
      logger.warn("node={} has not answered within the failure timeout", peerName);
    }
  }

  private void removeFormerPeers() {
    for (String peerName : List.copyOf(sender.getPeerNames())) {
      if (server.hasFailed(peerName)
          && transport.getSilenceDuration(peerName).compareTo(FORMER_PEER_TIMEOUT) > 0
          && nodesByShard.values().stream().noneMatch(node -> node.hasMember(peerName))) {
        sender.getPeerNames().remove(peerName);
        failedPeerNames.remove(peerName);
        server.removePeer(peerName);
      }
    }
  }

  private void flushOutput() {
    Output output = server.flush();
    long nowNanos = System.nanoTime();
    writer.writeBatch(
        output.batchId(),
        output.writes(),
        output.writes().stream().allMatch(this::isOwnAppend) ? schedule.getOwnWriteDelayNanos() : 0,
        nowNanos);
    for (Write write : output.writes()) {
      RaftNode node = nodesByShard.get(write.shard());
      if (node != null && write instanceof Write.AppendEntries append) {
        if (node.isLeading()) {
          schedule.recordProposal(append.shard(), append.entries().getLast().index(), nowNanos);
        }
      }
    }
    for (Event event : output.events()) {
      if (event instanceof Event.EntriesCommitted committed) {
        schedule.recordCommit(committed.shard(), committed.lastIndex(), nowNanos);
      }
      RaftNode node = nodesByShard.get(event.shard());
      if (node != null) {
        runForNode(node, target -> target.handleEvent(event));
      }
    }
    if (!isDiskStalled) {
      for (Envelope envelope : output.envelopes()) {
        sender.sendEnvelope(envelope, getNowMillis());
      }
    }
  }

  private boolean isOwnAppend(Write write) {
    RaftNode node = nodesByShard.get(write.shard());
    return write instanceof Write.AppendEntries && node != null && node.isLeading();
  }

  /**
   * After a failed write, or a failure that belongs to no shard, each replica starts again from its
   * synced log.
   */
  private void failAllNodes(Throwable failure) {
    writer.discardWrites();
    nodesByShard.values().forEach(node -> node.abandonCore(failure));
    nodesByShard.clear();

    server = createServer(nodeName);
  }

  private static RaftServer createServer(String nodeName) {
    return new RaftServer(
        nodeName,
        OPTIONS,
        new SecureRandom().nextLong(1L << 62),
        getNowMillis(),
        System::currentTimeMillis);
  }
}
