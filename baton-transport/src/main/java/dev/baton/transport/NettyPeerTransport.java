package dev.baton.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A {@link PeerTransport} over TCP. Each server dials every other server, sends its requests on the
 * connections that it dialed, and serves requests on those that it accepted.
 */
public final class NettyPeerTransport implements PeerTransport, AutoCloseable {
  private static final int INBOUND_IDLE_TIMEOUT_SECONDS = 30;

  /** Each peer opens ten connections, so this admits those of 200 peers at once. */
  private static final int MAX_PENDING_HANDSHAKE_COUNT = 2_000;

  private static final WriteBufferWaterMark QUEUED_REPLY_BYTES =
      new WriteBufferWaterMark(16 << 20, 32 << 20);

  private final TransportConfig config;
  private final ServiceRegistry services = new ServiceRegistry();
  private final HandshakeLimiter handshakeLimiter =
      new HandshakeLimiter(MAX_PENDING_HANDSHAKE_COUNT);
  private final PeerEventLoops eventLoops;
  private final Map<String, Peer> peers = new ConcurrentHashMap<>();
  private final Map<String, Route> routes = new ConcurrentHashMap<>();

  public NettyPeerTransport(TransportConfig config) {
    this.config = config;
    int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4);
    eventLoops = new PeerEventLoops(threadCount);
    RelayService.registerHandlers(services, peers);
  }

  /**
   * Sets the servers that this one dials and accepts, by name. An entry for this server is ignored.
   * Host names are resolved again for each connection.
   */
  public synchronized void setPeers(Map<String, InetSocketAddress> addresses) {
    for (Peer peer : List.copyOf(peers.values())) {
      if (!peer.getAddress().equals(addresses.get(peer.getName()))) {
        routes.remove(peer.getName());
        peers.remove(peer.getName());
        peer.close();
      }
    }
    addresses.forEach(
        (name, address) -> {
          if (!name.equals(config.nodeName()) && !peers.containsKey(name)) {
            var peer = new Peer(config, name, address, eventLoops);
            peers.put(name, peer);
            routes.put(name, new Route(config.nodeName(), peer, peers.values()));
          }
        });
  }

  /** Binds the peer port, and starts connecting to the other servers in the background. */
  public void start() throws IOException {
    InetSocketAddress address = TransportConfig.resolveAddress(config.address());
    ChannelFuture bindFuture =
        new ServerBootstrap()
            .group(eventLoops.group)
            .channel(PeerEventLoops.SERVER_CHANNEL_TYPE)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, QUEUED_REPLY_BYTES)
            .childHandler(new InboundInitializer())
            .bind(address)
            .awaitUninterruptibly();
    if (!bindFuture.isSuccess()) {
      throw new IOException(
          "Cannot listen for peers on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), bindFuture.cause()),
          bindFuture.cause());
    }
    for (EventExecutor eventLoop : eventLoops.group) {
      scheduleTicks(eventLoop, () -> peers.values().forEach(Peer::tickConnections));
    }
    scheduleTicks(eventLoops.group.next(), () -> routes.values().forEach(Route::tick));
  }

  private static void scheduleTicks(EventExecutor eventLoop, Runnable tick) {
    long intervalMillis = OutboundConnection.TICK_INTERVAL.toMillis();
    var _ =
        eventLoop.scheduleWithFixedDelay(
            PeriodicTasks.guardTask(tick), 0, intervalMillis, MILLISECONDS);
  }

  @Override
  public void registerHandler(int serviceId, Handler handler) {
    services.registerHandler(serviceId, handler);
  }

  /** A request to this server itself calls the handler on the calling thread. */
  @Override
  public CompletableFuture<ByteString> sendRequest(
      String nodeName,
      Lane lane,
      int orderingKey,
      int serviceId,
      ByteString request,
      Duration timeout) {
    if (request.size() > Frame.MAX_PAYLOAD_BYTES) {
      String cause =
          "the request has %d bytes, limit %d".formatted(request.size(), Frame.MAX_PAYLOAD_BYTES);
      return CompletableFuture.failedFuture(new PeerUnreachableException(nodeName, cause));
    }
    if (nodeName.equals(config.nodeName())) {
      return services.dispatchRequest(nodeName, serviceId, request);
    }
    Route route = routes.get(nodeName);
    return route == null
        ? CompletableFuture.failedFuture(new PeerUnreachableException(nodeName))
        : route.sendRequest(lane, orderingKey, serviceId, request, timeout);
  }

  @Override
  public void sendMessage(
      String nodeName, Lane lane, int orderingKey, int serviceId, ByteString message) {
    Route route = routes.get(nodeName);
    if (route != null && message.size() <= Frame.MAX_PAYLOAD_BYTES) {
      route.sendMessage(lane, orderingKey, serviceId, message);
    }
  }

  /** Returns more than a day for a node that has never answered or is not a peer. */
  @Override
  public Duration getSilenceDuration(String nodeName) {
    if (nodeName.equals(config.nodeName())) {
      return Duration.ZERO;
    }
    Route route = routes.get(nodeName);
    return route == null
        ? Duration.ofNanos(System.nanoTime() - Peer.NEVER_NANOS)
        : route.getSilenceDuration();
  }

  @Override
  public boolean isPaused(String nodeName) {
    Peer peer = peers.get(nodeName);
    return peer != null && peer.isPaused();
  }

  /** Returns whether requests to {@code nodeName} currently pass through another server. */
  public boolean isRelayed(String nodeName) {
    Route route = routes.get(nodeName);
    return route != null && route.isRelayed();
  }

  /** Closes every connection, which fails the pending requests. */
  @Override
  public void close() {
    eventLoops.group.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly(5, SECONDS);
  }

  private final class InboundInitializer extends ChannelInitializer<Channel> {
    @Override
    protected void initChannel(Channel channel) {
      TransportConfig.Tls tls = config.tls();
      if (tls != null) {
        SslHandler tlsHandler = tls.serverContext().get().newHandler(channel.alloc());
        WriteSlicer.installTls(channel, tlsHandler);
        channel.pipeline().addLast(new RevocationFilter(tlsHandler, config.membershipHolder()));
        handshakeLimiter.registerHandshake(channel, tlsHandler.handshakeFuture());
      }
      channel
          .pipeline()
          .addLast(new WriteSlicer(channel), new ReadTimeoutHandler(INBOUND_IDLE_TIMEOUT_SECONDS));
      Frame.installFraming(channel.pipeline());
      channel.pipeline().addLast(new InboundConnection(config, peers.keySet(), services));
    }
  }
}
