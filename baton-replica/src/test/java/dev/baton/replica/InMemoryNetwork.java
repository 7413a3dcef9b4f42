package dev.baton.replica;

import com.google.protobuf.ByteString;
import dev.baton.raft.Envelope;
import dev.baton.raft.Message;
import dev.baton.replica.raft.EnvelopeCodec;
import dev.baton.replica.raft.EnvelopeSender;
import dev.baton.transport.Lane;
import dev.baton.transport.PeerTransport;
import dev.baton.transport.PeerUnreachableException;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Connects {@link PeerTransport}s in one process. An isolated node's messages vanish silently. */
final class InMemoryNetwork implements AutoCloseable {
  /** Observes each request at delivery, and drops it by returning false. */
  @FunctionalInterface
  interface RequestFilter {
    boolean allowsRequest(String senderName, String receiverName, Lane lane, int serviceId);
  }

  /** Observes each Raft message at delivery, and drops it by returning false. Heartbeats pass. */
  @FunctionalInterface
  interface MessageFilter {
    boolean allowsMessage(String senderName, String receiverName, Message.Body body);
  }

  /** Returns for how long a response is delayed on its way to the requesting node. */
  @FunctionalInterface
  interface ResponseDelay {
    Duration computeDelay(Lane lane, int responseBytes);
  }

  // Stands for the real transport's detection of a dead connection.
  private static final long MAX_TIMEOUT_MILLIS = 3000;

  private final Map<String, NodeTransport> transports = new ConcurrentHashMap<>();
  private final Map<String, Long> isolationStartNanos = new ConcurrentHashMap<>();
  private final ExecutorService deliveryExecutor = Executors.newSingleThreadExecutor();
  private volatile RequestFilter filter = (_, _, _, _) -> true;

  private final Map<String, ResponseDelay> responseDelays = new ConcurrentHashMap<>();
  private volatile MessageFilter messageFilter;
  private volatile int suspendedServiceId = -1;
  private final Queue<Runnable> suspendedDeliveries = new LinkedBlockingQueue<>();

  /** Returns the transport of a new process of {@code nodeName}. */
  PeerTransport createTransport(String nodeName) {
    var transport = new NodeTransport(nodeName);
    transports.put(nodeName, transport);
    return transport;
  }

  void isolateNode(String nodeName) {
    isolationStartNanos.putIfAbsent(nodeName, System.nanoTime());
  }

  /** Ends the isolation, and fails the requests that it swallowed, as a reconnection does. */
  void reconnectNode(String nodeName) {
    isolationStartNanos.remove(nodeName);
    for (NodeTransport transport : transports.values()) {
      for (CompletableFuture<?> response; (response = transport.lostResponses.poll()) != null; ) {
        response.completeExceptionally(new IOException("The connection was reset"));
      }
    }
  }

  void setFilter(RequestFilter newFilter) {
    filter = newFilter;
  }

  void setMessageFilter(MessageFilter newFilter) {
    messageFilter = newFilter;
  }

  void clearFilter() {
    messageFilter = null;
    filter = (_, _, _, _) -> true;
  }

  void setResponseDelay(String requesterName, ResponseDelay delay) {
    responseDelays.put(requesterName, delay);
  }

  /** All responses to the node share one queue, also those whose requests have timed out. */
  void limitResponseRate(String requesterName, long bytesPerSecond) {
    var queueEndNanos = new AtomicLong(System.nanoTime());
    setResponseDelay(
        requesterName,
        (_, responseBytes) -> {
          long nowNanos = System.nanoTime();
          long transferNanos = TimeUnit.SECONDS.toNanos(responseBytes) / bytesPerSecond;
          return Duration.ofNanos(
              queueEndNanos.updateAndGet(endNanos -> Math.max(endNanos, nowNanos) + transferNanos)
                  - nowNanos);
        });
  }

  /** Delays the requests of {@code serviceId}, without a timeout, until {@link #resumeRequests}. */
  void suspendRequests(int serviceId) {
    suspendedServiceId = serviceId;
  }

  boolean hasSuspendedRequests() {
    return !suspendedDeliveries.isEmpty();
  }

  void resumeRequests() {
    deliveryExecutor.execute(
        () -> {
          suspendedServiceId = -1;
          suspendedDeliveries.forEach(Runnable::run);
          suspendedDeliveries.clear();
        });
  }

  /**
   * Returns the size of the requests that the latest process of {@code nodeName} has received,
   * without the copies that it has asked for.
   */
  long getReceivedRequestBytes(String nodeName) {
    return transports.get(nodeName).receivedRequestBytes.get();
  }

  @Override
  public void close() {
    deliveryExecutor.close();
  }

  private final class NodeTransport implements PeerTransport {
    private final String localName;
    private final Map<Integer, Handler> handlers = new ConcurrentHashMap<>();
    private final Queue<CompletableFuture<?>> lostResponses = new LinkedBlockingQueue<>();

    private final AtomicLong receivedRequestBytes = new AtomicLong();

    NodeTransport(String localName) {
      this.localName = localName;
    }

    @Override
    public void registerHandler(int serviceId, Handler handler) {
      handlers.put(serviceId, handler);
    }

    @Override
    public CompletableFuture<ByteString> sendRequest(
        String nodeName,
        Lane lane,
        int orderingKey,
        int serviceId,
        ByteString request,
        Duration timeout) {
      var response = new CompletableFuture<ByteString>();
      Runnable delivery =
          () -> {
            var _ =
                callHandler(nodeName, lane, serviceId, request)
                    .thenCompose(reply -> delayResponse(lane, reply))
                    .whenComplete(
                        (reply, failure) ->
                            deliverMessage(
                                nodeName,
                                response,
                                () -> {
                                  if (failure == null) {
                                    response.complete(reply);
                                  } else {
                                    response.completeExceptionally(failure);
                                  }
                                }));
          };
      deliverMessage(
          nodeName,
          response,
          () -> {
            if (serviceId == suspendedServiceId) {
              suspendedDeliveries.add(delivery);
            } else {
              delivery.run();
            }
          });
      return serviceId == suspendedServiceId
          ? response
          : response.orTimeout(
              Math.min(timeout.toMillis(), MAX_TIMEOUT_MILLIS), TimeUnit.MILLISECONDS);
    }

    @Override
    public Duration getSilenceDuration(String nodeName) {
      Long startNanos = findIsolationStart(nodeName);
      return startNanos == null ? Duration.ZERO : Duration.ofNanos(System.nanoTime() - startNanos);
    }

    private CompletableFuture<ByteString> callHandler(
        String nodeName, Lane lane, int serviceId, ByteString request) {
      NodeTransport receiver = transports.get(nodeName);
      Handler handler = receiver == null ? null : receiver.handlers.get(serviceId);
      if (handler == null || !filter.allowsRequest(localName, nodeName, lane, serviceId)) {
        return CompletableFuture.failedFuture(new PeerUnreachableException(nodeName));
      }
      if (lane != Lane.BULK) {
        receiver.receivedRequestBytes.addAndGet(request.size());
      }
      return handler.handleRequest(
          localName,
          serviceId == EnvelopeSender.SERVICE_ID ? filterMessages(nodeName, request) : request);
    }

    private CompletableFuture<ByteString> delayResponse(Lane lane, ByteString reply) {
      ResponseDelay delay = responseDelays.get(localName);
      return delay == null
          ? CompletableFuture.completedFuture(reply)
          : new CompletableFuture<ByteString>()
              .completeOnTimeout(
                  reply, delay.computeDelay(lane, reply.size()).toNanos(), TimeUnit.NANOSECONDS);
    }

    private ByteString filterMessages(String nodeName, ByteString bytes) {
      MessageFilter currentFilter = messageFilter;
      if (currentFilter == null) {
        return bytes;
      }
      EnvelopeCodec.DecodedEnvelope decoded =
          EnvelopeCodec.decodeEnvelope(localName, nodeName, bytes);
      Envelope envelope = decoded.envelope();
      return EnvelopeCodec.encodeEnvelope(
          envelope,
          envelope.messages().stream()
              .filter(message -> currentFilter.allowsMessage(localName, nodeName, message.body()))
              .toList(),
          decoded.generations());
    }

    private void deliverMessage(String peerName, CompletableFuture<?> response, Runnable delivery) {
      if (findIsolationStart(peerName) == null) {
        deliveryExecutor.execute(delivery);
      } else {
        lostResponses.add(response);
      }
    }

    private Long findIsolationStart(String peerName) {
      return isolationStartNanos.getOrDefault(peerName, isolationStartNanos.get(localName));
    }
  }
}
