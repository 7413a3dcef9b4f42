package dev.baton.server.worker;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Ascii;
import com.google.common.util.concurrent.Futures;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.baton.core.port.DelayMeter;
import dev.baton.core.port.TickPhase;
import dev.baton.core.port.WorkerSession;
import dev.baton.protocol.ExecutionId;
import dev.baton.protocol.Hello;
import dev.baton.protocol.ServerMessage;
import dev.baton.protocol.WorkerFrame;
import dev.baton.protocol.WorkerMessage;
import dev.baton.server.memory.MemoryBudget;
import dev.baton.server.shard.LocalShards;
import dev.baton.server.shard.ShardHost;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One worker session. Apart from {@link WorkerSession}'s methods, it runs on its event loop. */
final class WorkerConnection implements WorkerSession {
  private static final Logger logger = LoggerFactory.getLogger(WorkerConnection.class);
  private static final Duration HELLO_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);
  private static final int MAX_CLOSE_REASON_LENGTH = 123;

  /**
   * An iteration of a busy event loop takes milliseconds, so one write in each would limit a
   * session to under 100 MB/s.
   */
  private static final int MAX_WRITES_PER_FLUSH = 16;

  /** After this much input, reading pauses until the shard threads have consumed it. */
  private static final int INPUT_WINDOW_BYTES = 16 << 20;

  private final Channel channel;
  private final FrameWriter frameWriter;
  private final WorkerEndpoint endpoint;
  private final LocalShards shards;
  private final OutboundQueue outboundQueue;
  private final AtomicBoolean flushScheduled = new AtomicBoolean();
  private final SessionLease lease = new SessionLease(System.nanoTime());
  private final DelayMeter pings = new DelayMeter();
  private volatile @Nullable Hello hello;
  private volatile boolean closed;
  private volatile long queueingDelayMillis;
  private volatile boolean draining;
  private Future<?> timer = Futures.immediateVoidFuture();
  private int windowBytes;

  WorkerConnection(
      Channel channel, WorkerEndpoint endpoint, LocalShards shards, MemoryBudget historyBudget) {
    this.channel = channel;
    frameWriter = new FrameWriter(channel, () -> runOnEventLoop(this::writeFrames));
    this.endpoint = endpoint;
    this.shards = shards;
    outboundQueue = new OutboundQueue(historyBudget);
  }

  void start() {
    FrameReader.addHandlers(channel.pipeline(), this);
    replaceTimer(HELLO_TIMEOUT, () -> abortSession("no Hello"));
    var _ =
        channel
            .closeFuture()
            .addListener(
                _ -> {
                  handleDisconnection();
                  timer.cancel(false);
                });
  }

  boolean isOpen() {
    return !closed;
  }

  void renewLease() {
    lease.restart(System.nanoTime());
  }

  void handleDisconnection() {
    endSession(WebSocketCloseStatus.NORMAL_CLOSURE, "disconnected");
  }

  @Override
  public Hello getHello() {
    return requireNonNull(hello);
  }

  @Override
  public boolean isDraining() {
    return draining && !closed;
  }

  @Override
  public long getQueueingDelayMillis() {
    return queueingDelayMillis;
  }

  @Override
  public long getPingDelayMillis() {
    return pings.getDelayMillis(System.nanoTime());
  }

  @Override
  public @Nullable Runnable tryReserveLoad(long historyBytes) {
    return outboundQueue.tryReserveLoad(historyBytes);
  }

  @Override
  public void sendMessage(ServerMessage message) {
    if (!closed) {
      outboundQueue.addMessage(message);
      scheduleFlush();
    }
  }

  private void scheduleFlush() {
    if (flushScheduled.compareAndSet(false, true)) {
      runOnEventLoop(this::flushMessages);
    }
  }

  /**
   * While messages keep arriving, those of half a tick share a frame, and so a system call and the
   * wake-ups of the worker's threads.
   */
  private void flushMessages() {
    boolean isIdle = closed || outboundQueue.isEmpty();
    flushScheduled.set(!isIdle);
    writeFrames();
    if (!isIdle) {
      long delayNanos = TickPhase.WORKER_FRAMES.getDelayNanos(System.nanoTime());
      var _ = channel.eventLoop().schedule(this::flushMessages, delayNanos, NANOSECONDS);
    }
  }

  private void writeFrames() {
    if (outboundQueue.hasOverflowed()) {
      abortSession("over " + OutboundQueue.MAX_QUEUED_BYTES + " bytes are queued for the worker");
    }
    for (int writeCount = 0; writeCount < MAX_WRITES_PER_FLUSH; writeCount++) {
      if (closed || frameWriter.isFull()) {
        return;
      }
      if (frameWriter.hasRemainingFragments()) {
        // No ping can pass an unfinished frame, but progress shows that the worker reads.
        lease.restart(System.nanoTime());
        frameWriter.writeNextFragment();
      } else if (outboundQueue.isEmpty()) {
        outboundQueue.releaseFrame();
        return;
      } else {
        lease.recordActivity();
        startFrame(outboundQueue.removeFrame());
      }
    }
    runOnEventLoop(this::writeFrames);
  }

  private void startFrame(byte[] frame) {
    lease.recordSentFrame(frame.length);
    frameWriter.writeFirstFragment(frame);
  }

  void handleFrame(ByteBuffer buffer) {
    windowBytes += buffer.remaining();
    try {
      for (WorkerMessage message : WorkerFrame.parseFrom(buffer).getMessagesList()) {
        if (!closed) {
          handleMessage(message);
        }
      }
    } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
      abortSession("invalid frame: " + e.getMessage());
    }
    if (isInputPaused()) {
      channel.config().setAutoRead(false);
      var _ = shards.inspectShards(_ -> true).thenRunAsync(this::resumeInput, this::runOnEventLoop);
    }
  }

  private boolean isInputPaused() {
    return windowBytes >= INPUT_WINDOW_BYTES;
  }

  private void resumeInput() {
    windowBytes = 0;
    channel.config().setAutoRead(true);
  }

  private void handleMessage(WorkerMessage message) {
    checkArgument(message.hasHello() == (hello == null), "Hello must be sent once, and first");
    switch (message.getKindCase()) {
      case HELLO -> handleHello(message.getHello());
      case PONG -> {
        lease.recordPong(message.getPong(), System.nanoTime());
        pings.recordReply(message.getPong(), System.nanoTime());
        queueingDelayMillis = message.getQueueingDelayMillis();
      }
      case UPDATE -> submitToShard(message.getUpdate().getExecution(), message);
      case LOAD -> submitToShard(message.getLoad(), message);
      case ISOLATED_LOAD -> submitToShard(message.getIsolatedLoad(), message);
      case DRAIN -> {
        draining = true;
        endpoint.removeSession(this);
      }
      case KIND_NOT_SET -> throw new IllegalArgumentException("unknown message kind");
    }
  }

  /** Drops a message whose replica has moved away, which has also revoked {@code execution}. */
  private void submitToShard(ExecutionId execution, WorkerMessage message) {
    ShardHost host = shards.findHost(execution.getShard());
    if (host != null) {
      host.submitWorkerMessage(this, message);
    }
  }

  private void handleHello(Hello newHello) {
    HelloValidator.checkHello(newHello);
    hello = newHello;
    endpoint.addSession(this);
    scheduleTick();
    logger.info(
        "Started the session of worker={} region={}",
        newHello.getWorkerName(),
        newHello.getRegion());
  }

  private void scheduleTick() {
    // All sessions tick at the same instants, so that they share wake-ups of the event loop.
    long intervalMillis = SessionLease.PING_INTERVAL.toMillis();
    long delayMillis =
        intervalMillis - Math.floorMod(NANOSECONDS.toMillis(System.nanoTime()), intervalMillis);
    replaceTimer(Duration.ofMillis(delayMillis), this::tick);
  }

  private void replaceTimer(Duration delay, Runnable action) {
    timer.cancel(false);
    timer = channel.eventLoop().schedule(action, delay.toNanos(), NANOSECONDS);
  }

  private void tick() {
    long nowNanos = System.nanoTime();
    if (!draining && lease.trySkipPing(nowNanos)) {
      scheduleTick();
      return;
    }
    if (isInputPaused()) {
      lease.restart(nowNanos);
    }
    ServerMessage.Builder ping = ServerMessage.newBuilder().setPing(lease.createPing(nowNanos));
    if (lease.isExpired(nowNanos)) {
      abortSession("the lease expired");
      return;
    }
    // Bypasses the outbound queue, so that a backlog does not cost the worker its lease.
    if (!frameWriter.hasRemainingFragments()) {
      pings.recordRequest(ping.getPing(), nowNanos);
      startFrame(OutboundQueue.encodeFrame(ping.build()));
    }
    if (draining) {
      var _ =
          shards
              .inspectShards(shard -> shard.isOwner(this))
              .thenAcceptAsync(this::completeDrain, this::runOnEventLoop);
    }
    scheduleTick();
  }

  private void completeDrain(List<Boolean> isOwnerByShard) {
    if (!isOwnerByShard.contains(true)) {
      endSession(WebSocketCloseStatus.NORMAL_CLOSURE, "drained");
    }
  }

  private void runOnEventLoop(Runnable task) {
    try {
      channel.eventLoop().execute(task);
    } catch (RejectedExecutionException e) {
      logger.debug("The event loop has stopped, which has closed the session", e);
    }
  }

  void abortSession(String reason) {
    endSession(WebSocketCloseStatus.POLICY_VIOLATION, reason);
  }

  private void endSession(WebSocketCloseStatus status, String reason) {
    if (closed) {
      return;
    }
    closed = true;
    outboundQueue.discardMessages();
    if (hello != null) {
      endpoint.removeSession(this);
    }
    // The worker closes the connection. A close with unread input would discard the reason.
    replaceTimer(
        CLOSE_TIMEOUT,
        () -> {
          var _ = channel.close();
        });
    var _ =
        channel.writeAndFlush(
            new CloseWebSocketFrame(
                status, Ascii.truncate(reason, MAX_CLOSE_REASON_LENGTH, "...")));
    logger.info(
        "Ended the session of worker={}: {}",
        hello == null ? channel.remoteAddress() : hello.getWorkerName(),
        reason);
  }
}
