package dev.baton.server.worker;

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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Accepts workers' WebSockets, and passes the sessions that may own groups to the shards. */
public final class WorkerEndpoint implements Handler<RoutingContext>, AutoCloseable {
  private static final int WORKER_IDLE_TIMEOUT_MILLIS = 3_000;

  private final Welcome.Builder welcome;
  private final LocalShards shards;

  /** Bounds the histories that are being read or queued for all workers. */
  private final MemoryBudget historyBudget = new MemoryBudget(MemoryBudget.DEFAULT_CAPACITY_BYTES);

  private final WorkerEventLoops eventLoops = new WorkerEventLoops();
  private final Set<WorkerSession> sessions = new LinkedHashSet<>();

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
    new WorkerConnection(channel, this, shards, historyBudget).start();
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
    shards.setWorkers(List.copyOf(sessions));
  }

  /** Called when a session starts to drain and when it ends, for both of which groups must move. */
  synchronized void removeSession(WorkerSession session) {
    sessions.remove(session);
    shards.setWorkers(List.copyOf(sessions));
  }
}
