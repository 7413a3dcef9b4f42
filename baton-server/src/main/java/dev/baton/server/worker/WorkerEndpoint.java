package dev.baton.server.worker;

import dev.baton.core.port.WorkerLocality;
import dev.baton.core.port.WorkerSession;
import dev.baton.protocol.Hello;
import dev.baton.protocol.ServerMessage;
import dev.baton.protocol.Welcome;
import dev.baton.server.memory.MemoryBudget;
import dev.baton.server.shard.LocalShards;
import io.netty.channel.Channel;
import io.vertx.core.Handler;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.impl.ConnectionBase;
import io.vertx.ext.web.RoutingContext;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Accepts workers' WebSockets, and passes the sessions that may own groups to the shards. */
public final class WorkerEndpoint implements Handler<RoutingContext>, AutoCloseable {
  private static final int WORKER_IDLE_TIMEOUT_MILLIS = 3_000;

  private final Welcome.Builder welcome;
  private final LocalShards shards;

  /** Bounds the histories that are being read or queued for all workers. */
  private final MemoryBudget historyBudget = new MemoryBudget(MemoryBudget.DEFAULT_CAPACITY_BYTES);

  private final WorkerEventLoops eventLoops = new WorkerEventLoops();
  private final Set<WorkerSession> sessions = new LinkedHashSet<>();
  private final Set<WorkerSession> colocatedSessions = ConcurrentHashMap.newKeySet();
  private int regionServerCount = 1;

  public WorkerEndpoint(String nodeName, LocalShards shards) {
    this.shards = shards;
    welcome =
        Welcome.newBuilder().setNodeName(nodeName).setIdleTimeoutMillis(WORKER_IDLE_TIMEOUT_MILLIS);
  }

  /** Sends the workers the HTTP API base URL of every server, by node name. */
  public synchronized void setServerUrls(Map<String, String> serverUrls) {
    if (!serverUrls.equals(welcome.getServerUrlsMap())) {
      welcome.clearServerUrls().putAllServerUrls(serverUrls);
      sessions.forEach(this::sendWelcome);
    }
  }

  /** Sets the number of active servers in this server's region, which share its workers. */
  public synchronized void setRegionServerCount(int count) {
    if (count != regionServerCount) {
      regionServerCount = count;
      publishSessions();
    }
  }

  private void sendWelcome(WorkerSession session) {
    welcome.setFormatVersion(HelloValidator.negotiateVersion(session.getHello()));
    session.sendMessage(ServerMessage.newBuilder().setWelcome(welcome).build());
  }

  /** Vert.x answers 400 to a request that is not a WebSocket handshake. */
  @Override
  public void handle(RoutingContext routingContext) {
    HttpServerRequest request = routingContext.request();
    Channel channel = ((ConnectionBase) request.connection()).channel();
    request.toWebSocket().onSuccess(_ -> eventLoops.adoptChannel(channel, this::startConnection));
  }

  private void startConnection(Channel channel) {
    var connection = new WorkerConnection(channel, this, shards, historyBudget);
    if (isColocated(channel)) {
      colocatedSessions.add(connection);
      var _ = channel.closeFuture().addListener(_ -> colocatedSessions.remove(connection));
    }
    connection.start();
  }

  private static boolean isColocated(Channel channel) {
    return channel.localAddress() instanceof InetSocketAddress local
        && channel.remoteAddress() instanceof InetSocketAddress remote
        && (remote.getAddress().isLoopbackAddress()
            || remote.getAddress().equals(local.getAddress()));
  }

  @Override
  public void close() {
    eventLoops.close();
  }

  /** Returns the workers whose sessions have a valid lease and are not draining. */
  public synchronized List<Hello> listWorkers() {
    return sessions.stream().map(WorkerSession::getHello).toList();
  }

  synchronized void addSession(WorkerSession session) {
    sendWelcome(session);
    sessions.add(session);
    publishSessions();
  }

  /** Called when a session starts to drain and when it ends, for both of which groups must move. */
  synchronized void removeSession(WorkerSession session) {
    sessions.remove(session);
    publishSessions();
  }

  private void publishSessions() {
    shards.setWorkers(
        List.copyOf(sessions),
        new WorkerLocality(Set.copyOf(colocatedSessions), regionServerCount));
  }
}
