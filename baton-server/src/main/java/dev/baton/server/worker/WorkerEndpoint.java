package dev.baton.server.worker;

import dev.baton.core.port.WorkerSession;
import dev.baton.protocol.Hello;
import dev.baton.protocol.ServerMessage;
import dev.baton.protocol.Welcome;
import dev.baton.server.shard.LocalShards;
import io.vertx.core.Handler;
import io.vertx.ext.web.RoutingContext;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Accepts workers' WebSockets, and tells the shards which sessions may own groups. */
public final class WorkerEndpoint implements Handler<RoutingContext> {
  private static final int WORKER_IDLE_TIMEOUT_MILLIS = 3_000;

  private final ServerMessage welcome;
  private final LocalShards shards;
  private final Set<WorkerSession> sessions = new LinkedHashSet<>();

  /** {@code serverUrls} has the HTTP API base URL of every server, by node name. */
  public WorkerEndpoint(String nodeName, Map<String, String> serverUrls, LocalShards shards) {
    this.shards = shards;
    welcome =
        ServerMessage.newBuilder()
            .setWelcome(
                Welcome.newBuilder()
                    .setNodeName(nodeName)
                    .putAllServerUrls(serverUrls)
                    .setIdleTimeoutMillis(WORKER_IDLE_TIMEOUT_MILLIS))
            .build();
  }

  /** Vert.x answers 400 to a request that is not a WebSocket handshake. */
  @Override
  public void handle(RoutingContext routingContext) {
    var context = routingContext.vertx().getOrCreateContext();
    routingContext
        .request()
        .toWebSocket()
        .onSuccess(socket -> new WorkerConnection(socket, context, this, shards).start());
  }

  /** Returns the workers whose sessions have a valid lease and are not draining. */
  public synchronized List<Hello> listWorkers() {
    return sessions.stream().map(WorkerSession::getHello).toList();
  }

  synchronized void addSession(WorkerSession session) {
    session.sendMessage(welcome);
    sessions.add(session);
    shards.setWorkers(List.copyOf(sessions));
  }

  synchronized void removeSession(WorkerSession session) {
    if (sessions.remove(session)) {
      shards.setWorkers(List.copyOf(sessions));
    }
  }
}
