package dev.baton.transport;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Predicate;

/** The requests of one connection that await a reply. Confined to the connection's event loop. */
final class PendingRequests {
  private record Request(
      long id, CompletableFuture<ByteString> future, long sentAtNanos, Duration timeout) {}

  private final String nodeName;
  private final Map<Long, Request> requestsById = new HashMap<>();

  PendingRequests(String nodeName) {
    this.nodeName = nodeName;
  }

  int getCount() {
    return requestsById.size();
  }

  void addRequest(long id, CompletableFuture<ByteString> future, Duration timeout) {
    requestsById.put(id, new Request(id, future, System.nanoTime(), timeout));
  }

  /** Ignores a {@code reply} whose request has timed out. */
  void completeRequest(Frame reply) {
    Request request = requestsById.remove(reply.requestId());
    if (request == null) {
      return;
    }
    if (reply.type() == Frame.REPLY) {
      request.future().complete(reply.payload());
    } else {
      String message =
          "Request failed on node=%s: %s".formatted(nodeName, reply.payload().toStringUtf8());
      request.future().completeExceptionally(new IOException(message));
    }
  }

  void failExpiredRequests() {
    long nowNanos = System.nanoTime();
    failRequests(
        request -> nowNanos - request.sentAtNanos() >= request.timeout().toNanos(),
        request ->
            new TimeoutException(
                "No reply from node=%s within %d ms"
                    .formatted(nodeName, request.timeout().toMillis())));
  }

  void failAllRequests(Exception cause) {
    failRequests(_ -> true, _ -> cause);
  }

  private void failRequests(Predicate<Request> filter, Function<Request, Exception> createCause) {
    if (requestsById.isEmpty()) {
      return;
    }
    List<Request> failed = requestsById.values().stream().filter(filter).toList();
    for (Request request : failed) {
      requestsById.remove(request.id());
      request.future().completeExceptionally(createCause.apply(request));
    }
  }
}
