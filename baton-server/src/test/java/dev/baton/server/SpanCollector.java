package dev.baton.server;

import static dev.baton.server.InProcessCluster.TIMEOUT;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.opentelemetry.proto.collector.trace.v1.ExportTraceServiceRequest;
import io.opentelemetry.proto.trace.v1.Span;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** An OTLP/HTTP receiver on loopback. */
final class SpanCollector implements AutoCloseable {
  final Queue<Span> spans = new ConcurrentLinkedQueue<>();
  final Set<String> authorizationValues = ConcurrentHashMap.newKeySet();
  private final HttpServer server;

  SpanCollector() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/v1/traces", this::receiveSpans);
    server.start();
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort() + "/v1/traces";
  }

  List<Span> listSpans(String name) {
    return spans.stream().filter(span -> span.getName().equals(name)).toList();
  }

  Span awaitSpan(String name) {
    return await()
        .atMost(TIMEOUT)
        .until(() -> listSpans(name), found -> !found.isEmpty())
        .getFirst();
  }

  private void receiveSpans(HttpExchange exchange) throws IOException {
    try (exchange) {
      authorizationValues.addAll(
          exchange.getRequestHeaders().getOrDefault("Authorization", List.of()));
      ExportTraceServiceRequest.parseFrom(exchange.getRequestBody()).getResourceSpansList().stream()
          .flatMap(resource -> resource.getScopeSpansList().stream())
          .forEach(scope -> spans.addAll(scope.getSpansList()));
      exchange.sendResponseHeaders(200, -1);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
