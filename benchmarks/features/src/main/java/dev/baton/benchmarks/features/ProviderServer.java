package dev.baton.benchmarks.features;

import com.google.common.collect.Iterables;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Serves two providers: one that replies and deduplicates, and one whose outcomes become unknown.
 */
final class ProviderServer {
  static final String REPLYING_PROVIDER = "replying";
  static final String FAILING_PROVIDER = "failing";

  /** Followed by a byte count, it is answered at once with a new payload of that size. */
  static final String REPLY_PATH = "/replies/";

  /** Is answered by {@link #failHeldCalls}. */
  static final String HOLD_PATH = "/hold";

  static final String DECLINE_PATH = "/decline";

  private final Queue<HttpServerResponse> heldResponses = new LinkedBlockingQueue<>();
  private final HttpServer server;

  ProviderServer(Vertx vertx) {
    server =
        vertx.createHttpServer().requestHandler(this::handleRequest).listen(0, "127.0.0.1").await();
  }

  /** Returns the entries of the configuration key {@code providers}. */
  String formatConfig() {
    String shared =
        "base_url: 'http://127.0.0.1:%d', http_version: '2'".formatted(server.actualPort());
    return "  %s: {%s, deduplication: {retention: 24h}}\n".formatted(REPLYING_PROVIDER, shared)
        + "  %s: {%s, request_timeout: 5m}\n".formatted(FAILING_PROVIDER, shared);
  }

  int getHeldCallCount() {
    return heldResponses.size();
  }

  /**
   * Makes the outcomes unknown all at once, because the first failures open the circuit breaker.
   */
  void failHeldCalls() {
    Iterables.consumingIterable(heldResponses)
        .forEach(response -> response.setStatusCode(500).end());
  }

  private void handleRequest(HttpServerRequest request) {
    request.endHandler(
        _ -> {
          if (request.path().equals(HOLD_PATH)) {
            heldResponses.add(request.response());
          } else if (request.path().equals(DECLINE_PATH)) {
            request.response().setStatusCode(402).end();
          } else {
            int byteCount = Integer.parseInt(request.path().substring(REPLY_PATH.length()));
            request.response().end(TaskShape.createPayload(byteCount));
          }
        });
  }
}
