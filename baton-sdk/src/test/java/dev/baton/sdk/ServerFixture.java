package dev.baton.sdk;

import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerRequest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;

/** Starts HTTP servers on ephemeral loopback ports. */
@Timeout(60)
abstract class ServerFixture {
  private final Vertx vertx = Vertx.vertx();

  @AfterEach
  void stopServers() {
    vertx.close().await();
  }

  /** Returns the server's base URL. */
  String startServer(Handler<HttpServerRequest> handler) {
    return "http://127.0.0.1:"
        + vertx
            .createHttpServer()
            .requestHandler(handler)
            .listen(0, "127.0.0.1")
            .await()
            .actualPort();
  }
}
