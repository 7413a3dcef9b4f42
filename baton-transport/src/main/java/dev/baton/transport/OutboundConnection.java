package dev.baton.transport;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * The dialing end of a connection, which sends requests and detects silence. Its state changes only
 * on its event loop.
 *
 * <p>Silence is counted in ticks, not in elapsed time, so that a pause of this process is not
 * attributed to the peer.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Netty closes the channel after a failed write.
final class OutboundConnection {
  static final Duration TICK_INTERVAL = Duration.ofMillis(100);

  private static final Logger logger = LoggerFactory.getLogger(OutboundConnection.class);
  private static final int UNRESPONSIVE_TICKS = 3;
  private static final int SILENCE_TIMEOUT_TICKS = 15;
  private static final int HANDSHAKE_TIMEOUT_TICKS = 50;
  private static final int IDLE_KEEPALIVE_TICKS = 50;

  /** Exceeds two ticks, but ends before a peer's shortest failure timeout. */
  private static final long PAUSE_EVIDENCE_MILLIS = 250;

  private static final int CONNECT_TIMEOUT_MILLIS = 700;
  private static final long MAX_QUEUED_BYTES = 32 << 20;
  private static final int MAX_PENDING_COUNT = 1 << 16;

  private final TransportConfig config;
  private final String nodeName;
  private final InetSocketAddress peerAddress;
  private final Lane lane;
  private final EventLoop eventLoop;
  private final PendingRequests pendingRequests;
  private final AtomicLong lastRequestId = new AtomicLong();
  private final AtomicLong queuedBytes = new AtomicLong();

  private CompletableFuture<Void> connectAttempt = CompletableFuture.completedFuture(null);
  private boolean closed;
  private @Nullable Channel channel;
  private volatile boolean established;
  private volatile int silentTicks;
  private volatile long pausedUntilNanos = Peer.NEVER_NANOS;
  private int idleTicks;
  private boolean hasUnansweredMessage;
  private volatile long lastReadNanos = Peer.NEVER_NANOS;
  private String lastCloseCause = "";

  OutboundConnection(
      TransportConfig config,
      String nodeName,
      InetSocketAddress peerAddress,
      Lane lane,
      EventLoop eventLoop) {
    this.config = config;
    this.nodeName = nodeName;
    this.peerAddress = peerAddress;
    this.lane = lane;
    this.eventLoop = eventLoop;
    this.pendingRequests = new PendingRequests(nodeName);
  }

  boolean isOnEventLoop() {
    return eventLoop.inEventLoop();
  }

  boolean isEstablished() {
    return established;
  }

  boolean isResponsive() {
    return established && silentTicks <= UNRESPONSIVE_TICKS;
  }

  /** See {@link PeerTransport#isPaused}. It is measured only on the control lane. */
  boolean isPeerPaused() {
    return established && System.nanoTime() - pausedUntilNanos < 0;
  }

  long getLastReadNanos() {
    return lastReadNanos;
  }

  /** Safe for use by any thread. */
  CompletableFuture<ByteString> sendRequest(int serviceId, ByteString payload, Duration timeout) {
    if (!established) {
      return CompletableFuture.failedFuture(new PeerUnreachableException(nodeName));
    }
    if (queuedBytes.get() > MAX_QUEUED_BYTES) {
      return CompletableFuture.failedFuture(
          new PeerUnreachableException(
              nodeName, "lane=%s has over %d queued bytes".formatted(lane, MAX_QUEUED_BYTES)));
    }
    long requestId = lastRequestId.incrementAndGet();
    ByteBuf buffer = new Frame(Frame.REQUEST, serviceId, requestId, payload).encode();
    var future = new CompletableFuture<ByteString>();
    queuedBytes.addAndGet(buffer.readableBytes());
    try {
      eventLoop.execute(() -> writeRequest(requestId, buffer, future, timeout));
    } catch (RejectedExecutionException e) {
      discardRequest(buffer, future, "the transport is closed");
    }
    return future;
  }

  private void writeRequest(
      long requestId, ByteBuf buffer, CompletableFuture<ByteString> future, Duration timeout) {
    if (channel == null || !established) {
      discardRequest(buffer, future, lastCloseCause);
    } else if (pendingRequests.getCount() >= MAX_PENDING_COUNT) {
      discardRequest(buffer, future, MAX_PENDING_COUNT + " requests are pending");
    } else {
      pendingRequests.addRequest(requestId, future, timeout);
      writeBuffer(channel, buffer);
    }
  }

  /** Like {@link #sendRequest}. A message that cannot be sent is dropped. */
  void sendMessage(int serviceId, ByteString payload) {
    if (established && queuedBytes.get() <= MAX_QUEUED_BYTES) {
      ByteBuf buffer = new Frame(Frame.MESSAGE, serviceId, 0, payload).encode();
      queuedBytes.addAndGet(buffer.readableBytes());
      try {
        eventLoop.execute(() -> writeMessage(buffer));
      } catch (RejectedExecutionException e) {
        discardBuffer(buffer);
      }
    }
  }

  private void writeMessage(ByteBuf buffer) {
    if (channel == null || !established) {
      discardBuffer(buffer);
    } else {
      hasUnansweredMessage = true;
      writeBuffer(channel, buffer);
    }
  }

  private void writeBuffer(Channel target, ByteBuf buffer) {
    int byteCount = buffer.readableBytes();
    target.writeAndFlush(buffer).addListener(_ -> queuedBytes.addAndGet(-byteCount));
  }

  private void discardRequest(ByteBuf buffer, CompletableFuture<ByteString> future, String cause) {
    discardBuffer(buffer);
    future.completeExceptionally(new PeerUnreachableException(nodeName, cause));
  }

  private void discardBuffer(ByteBuf buffer) {
    queuedBytes.addAndGet(-buffer.readableBytes());
    buffer.release();
  }

  /** Reconnects, sends keepalives and applies timeouts. */
  void tick() {
    if (channel == null) {
      resolveAndConnect();
      return;
    }
    pendingRequests.failExpiredRequests();
    boolean expectsInput = !established || hasUnansweredMessage || pendingRequests.getCount() > 0;
    if (lane != Lane.CONTROL && ++idleTicks <= (expectsInput ? 1 : IDLE_KEEPALIVE_TICKS)) {
      return;
    }
    if (lane == Lane.CONTROL
        && silentTicks > 0
        && channel instanceof EpollSocketChannel socket
        && socket.isActive()) {
      long remainingMillis = PAUSE_EVIDENCE_MILLIS - socket.tcpInfo().lastAckRecv();
      pausedUntilNanos = System.nanoTime() + Duration.ofMillis(remainingMillis).toNanos();
    }
    int timeoutTicks = established ? SILENCE_TIMEOUT_TICKS : HANDSHAKE_TIMEOUT_TICKS;
    int tickCount = silentTicks + 1;
    silentTicks = tickCount;
    if (tickCount >= timeoutTicks) {
      disconnect("no input for %d ms".formatted(timeoutTicks * TICK_INTERVAL.toMillis()));
    } else if (established) {
      channel.writeAndFlush(
          Frame.createConnectionFrame(Frame.KEEPALIVE, ByteString.EMPTY).encode());
    }
  }

  private void resolveAndConnect() {
    if (connectAttempt.isDone()) {
      connectAttempt =
          CompletableFuture.supplyAsync(
                  () -> TransportConfig.resolveAddress(peerAddress),
                  Thread.ofPlatform().name("peer-resolver").daemon()::start)
              .thenAcceptAsync(this::connect, eventLoop);
    }
  }

  private void connect(InetSocketAddress address) {
    if (closed || eventLoop.isShuttingDown()) {
      return;
    }
    ChannelFuture connectFuture =
        new Bootstrap()
            .group(eventLoop)
            .channel(PeerEventLoops.CHANNEL_TYPE)
            .disableResolver()
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            // Discards unsent requests at close, so that they do not arrive after a partition.
            .option(ChannelOption.SO_LINGER, 0)
            .handler(createInitializer(address))
            .connect(address);
    channel = connectFuture.channel();
    silentTicks = 0;
    connectFuture.addListener(
        result -> {
          if (!result.isSuccess()) {
            disconnectIfCurrent(
                connectFuture.channel(), Throwables.getRootCause(result.cause()).toString());
          }
        });
  }

  private ChannelInitializer<Channel> createInitializer(InetSocketAddress address) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel newChannel) {
        TransportConfig.Tls tls = config.tls();
        if (tls != null) {
          var sslContext = tls.clientContext().get();
          String host = address.getHostString();
          var tlsHandler = sslContext.newHandler(newChannel.alloc(), host, address.getPort());
          WriteSlicer.installTls(newChannel, tlsHandler);
          newChannel
              .pipeline()
              .addLast(new RevocationFilter(tlsHandler, config.membershipHolder()));
        }
        newChannel.pipeline().addLast(new WriteSlicer(newChannel));
        Frame.installFraming(newChannel.pipeline());
        newChannel.pipeline().addLast(new ReplyHandler());
      }
    };
  }

  /** Disconnects permanently. Safe for use by any thread. */
  void close() {
    eventLoop.execute(
        () -> {
          closed = true;
          disconnect("it is no longer a peer");
        });
  }

  private void disconnectIfCurrent(Channel failedChannel, String cause) {
    if (failedChannel.equals(channel)) {
      disconnect(cause);
    }
  }

  /** Closes the channel, if there is one, and fails its requests. */
  void disconnect(String cause) {
    Channel closedChannel = channel;
    if (closedChannel == null) {
      return;
    }
    if ((established || !cause.equals(lastCloseCause)) && !eventLoop.isShuttingDown()) {
      logger
          .atLevel(lane == Lane.CONTROL ? Level.WARN : Level.DEBUG)
          .log("No connection to node={} lane={}: {}", nodeName, lane, cause);
    }
    lastCloseCause = cause;
    established = false;
    channel = null;
    closedChannel.close();
    pendingRequests.failAllRequests(
        new IOException("Lost the connection to node=%s: %s".formatted(nodeName, cause)));
  }

  private final class ReplyHandler extends SimpleChannelInboundHandler<Frame> {
    @Override
    public void channelActive(ChannelHandlerContext context) {
      ByteString hello = Handshake.createHello(config, nodeName).toByteString();
      context.writeAndFlush(Frame.createConnectionFrame(Frame.HELLO, hello).encode());
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Frame frame) {
      if (!context.channel().equals(channel) || frame.type() == Frame.KEEPALIVE) {
        return;
      }
      if (established) {
        pendingRequests.completeRequest(frame);
      } else if (frame.type() == Frame.HELLO) {
        established = true;
        logger
            .atLevel(lane == Lane.CONTROL ? Level.INFO : Level.DEBUG)
            .log("Connected to node={} lane={}", nodeName, lane);
      } else {
        disconnect(Handshake.describeRefusal(frame.payload().toStringUtf8()));
      }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      if (established && context.channel().equals(channel)) {
        lastReadNanos = System.nanoTime();
        silentTicks = 0;
        idleTicks = 0;
        hasUnansweredMessage = false;
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      disconnectIfCurrent(context.channel(), "closed by the peer");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      disconnectIfCurrent(context.channel(), Throwables.getRootCause(cause).toString());
    }
  }
}
