package dev.baton.server;

import com.google.common.net.HostAndPort;
import dev.baton.protocol.Limits;
import dev.baton.server.http.HttpApi;
import io.vertx.core.Deployable;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpServerOptions;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** The event loops that serve the HTTP API on the node's address. */
final class HttpListener implements Closeable {
  /**
   * Saturated cores are divided equally among threads. One loop's part is too small to refuse a
   * surge before its clients time out and repeat it. See journal/request-floods.md.
   */
  private static final int MIN_THREAD_COUNT = 2;

  private static final int MAX_THREAD_COUNT = 16;

  /**
   * Each busy loop costs wake-ups. But a connection stays on one loop, and a saturated loop would
   * delay all that share it. See journal/http-cost.md.
   */
  static final int THREAD_COUNT =
      Math.clamp(
          Runtime.getRuntime().availableProcessors() / 2, MIN_THREAD_COUNT, MAX_THREAD_COUNT);

  private final HttpApi api;
  private final Vertx vertx;
  private final List<Executor> eventLoops = new CopyOnWriteArrayList<>();

  HttpListener(HttpApi api) {
    this.api = api;
    vertx =
        Vertx.builder()
            .with(
                new VertxOptions()
                    .setEventLoopPoolSize(THREAD_COUNT)
                    // Class path resolving needs a writable temporary directory, and leaves one
                    // behind at a crash.
                    .setFileSystemOptions(
                        new FileSystemOptions().setClassPathResolvingEnabled(false)))
            .withTransport(new BatchingTransport(api::initializeChannel))
            .build();
  }

  void startListening(HostAndPort address) throws IOException {
    var options =
        new HttpServerOptions()
            .setMaxWebSocketFrameSize(Limits.MAX_WORKER_FRAME_BYTES)
            .setMaxWebSocketMessageSize(Limits.MAX_WORKER_FRAME_BYTES)
            .setPerFrameWebSocketCompressionSupported(false)
            .setPerMessageWebSocketCompressionSupported(false);
    Supplier<Deployable> serverFactory =
        () ->
            context -> {
              eventLoops.add(task -> context.runOnContext(_ -> task.run()));
              return api.createServer(vertx, options).listen(address.getPort(), address.getHost());
            };
    try {
      vertx
          .deployVerticle(serverFactory, new DeploymentOptions().setInstances(THREAD_COUNT))
          .toCompletionStage()
          .toCompletableFuture()
          .join();
    } catch (CompletionException e) {
      throw new IOException("Cannot listen on %s: %s".formatted(address, e.getCause()), e);
    }
  }

  /** Is empty before {@link #startListening}. */
  List<Executor> listEventLoops() {
    return eventLoops;
  }

  @Override
  public void close() {
    vertx.close().await();
  }
}
