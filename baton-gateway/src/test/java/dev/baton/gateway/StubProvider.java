package dev.baton.gateway;

import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** An HTTP/1.1 and HTTP/2 server on loopback that records every arrival. */
final class StubProvider implements AutoCloseable {
  private static final Vertx VERTX =
      Vertx.vertx(new VertxOptions().setEventLoopPoolSize(1).setUseDaemonThread(true));

  record Arrival(HttpServerRequest request, Buffer body) {
    void sendReply(int statusCode, String json) {
      request
          .response()
          .setStatusCode(statusCode)
          .putHeader("Content-Type", "application/json")
          .end(json);
    }

    Arrival addReplyHeader(String name, String value) {
      request.response().putHeader(name, value);
      return this;
    }
  }

  final List<Arrival> arrivals = new CopyOnWriteArrayList<>();
  private final HttpServerOptions options;
  private volatile Consumer<Arrival> handler = arrival -> arrival.sendReply(200, "{}");
  private HttpServer server;
  private int port;

  StubProvider() {
    this(new HttpServerOptions());
  }

  StubProvider(HttpServerOptions options) {
    this.options = options;
    startListening();
  }

  /** Listens on an ephemeral port at first, and on the same port after {@link #close}. */
  void startListening() {
    server =
        VERTX
            .createHttpServer(options)
            .connectionHandler(connection -> connection.exceptionHandler(_ -> {}))
            .requestHandler(
                request ->
                    request
                        .body()
                        .onSuccess(
                            body -> {
                              var arrival = new Arrival(request, body);
                              arrivals.add(arrival);
                              handler.accept(arrival);
                            }))
            .listen(port, "127.0.0.1")
            .await();
    port = server.actualPort();
  }

  void setHandler(Consumer<Arrival> handler) {
    this.handler = handler;
  }

  int getPort() {
    return port;
  }

  String getUrl() {
    return (options.isSsl() ? "https" : "http") + "://127.0.0.1:" + port;
  }

  long countConnections() {
    return arrivals.stream().map(arrival -> arrival.request().connection()).distinct().count();
  }

  @Override
  public void close() {
    server.close().await();
  }
}
