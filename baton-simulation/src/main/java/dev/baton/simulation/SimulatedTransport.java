package dev.baton.simulation;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.baton.server.routing.ServiceIds;
import dev.baton.simulation.raft.SimulatedServer;
import dev.baton.transport.PeerTransport;
import dev.baton.transport.PeerUnreachableException;
import dev.baton.transport.TrafficClass;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;

/** One process's requests and replies on the simulated network. It relays nothing. */
final class SimulatedTransport implements PeerTransport {
  private final Cluster cluster;
  private final SimulatedServer server;
  private final SimulatedThread thread;
  private final Map<Integer, Handler> handlersByServiceId = new HashMap<>();
  private final Map<String, Long> lastReplyMillisByName = new HashMap<>();

  SimulatedTransport(Cluster cluster, SimulatedServer server, SimulatedThread thread) {
    this.cluster = cluster;
    this.server = server;
    this.thread = thread;
  }

  @Override
  public void registerHandler(int serviceId, Handler handler) {
    handlersByServiceId.put(serviceId, handler);
  }

  @Override
  public CompletableFuture<ByteString> sendRequest(
      String nodeName,
      TrafficClass trafficClass,
      int orderingKey,
      int serviceId,
      ByteString request,
      Duration timeout) {
    SimulatedTransport peer = cluster.getProcess(cluster.raft.getServer(nodeName)).transport;
    if (!cluster.raft.network.isConnected(server, peer.server)
        && cluster.scheduler.drawBoolean(0.5)) {
      return CompletableFuture.failedFuture(new PeerUnreachableException(nodeName));
    }
    var result = new CompletableFuture<ByteString>();
    deliverOnce(
        peer,
        () -> {
          var _ =
              peer.serveRequest(server.name, serviceId, request)
                  .whenComplete(
                      (reply, failure) ->
                          peer.deliverOnce(
                              this,
                              () -> {
                                lastReplyMillisByName.put(
                                    nodeName, cluster.scheduler.getNowMillis());
                                if (failure == null) {
                                  result.complete(reply);
                                } else {
                                  result.completeExceptionally(failure);
                                }
                              }));
        });
    thread.schedule(
        timeout.toMillis(),
        () -> {
          if (!result.isDone()) {
            result.completeExceptionally(new TimeoutException());
          }
        });
    return result;
  }

  @Override
  public Duration getSilenceDuration(String nodeName) {
    Long replyMillis = lastReplyMillisByName.get(nodeName);
    return replyMillis == null
        ? Duration.ofDays(1)
        : Duration.ofMillis(cluster.scheduler.getNowMillis() - replyMillis);
  }

  private CompletableFuture<ByteString> serveRequest(
      String senderName, int serviceId, ByteString request) {
    Handler handler = requireNonNull(handlersByServiceId.get(serviceId));
    // Only the status exchange refuses a request by throwing. Any other exception fails the seed.
    return serviceId == ServiceIds.NODE_STATUS
        ? CompletableFuture.completedFuture(request)
            .thenCompose(status -> handler.handleRequest(senderName, status))
        : handler.handleRequest(senderName, request);
  }

  /** Like a message on a connection, it reaches only the process of {@code receiver}. */
  private void deliverOnce(SimulatedTransport receiver, Runnable handler) {
    if (receiver.equals(this)) {
      thread.execute(handler);
      return;
    }
    var isDelivered = new AtomicBoolean();
    cluster.raft.network.sendMessage(
        server,
        receiver.server,
        () -> {
          if (!isDelivered.getAndSet(true)) {
            receiver.thread.execute(handler);
          }
        });
  }
}
