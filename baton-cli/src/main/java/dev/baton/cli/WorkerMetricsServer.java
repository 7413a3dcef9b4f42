package dev.baton.cli;

import com.google.common.net.HostAndPort;
import dev.baton.sdk.WorkerMetric;
import dev.baton.server.metrics.MetricsEndpoint;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.ext.web.Router;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletionException;

/** Serves a worker's metrics at {@code GET /metrics}. They name no task, so it needs no token. */
final class WorkerMetricsServer implements AutoCloseable {
  private final Vertx vertx =
      Vertx.vertx(
          new VertxOptions()
              .setEventLoopPoolSize(1)
              .setWorkerPoolSize(1)
              .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)));
  private final MetricsEndpoint endpoint = new MetricsEndpoint();
  private final int port;

  WorkerMetricsServer(HostAndPort address) throws IOException {
    Router router = Router.router(vertx);
    router.get("/metrics").handler(endpoint);
    try {
      port =
          vertx
              .createHttpServer()
              .requestHandler(router)
              .listen(address.getPort(), address.getHost())
              .toCompletionStage()
              .toCompletableFuture()
              .join()
              .actualPort();
    } catch (CompletionException e) {
      close();
      throw new IOException(
          "Cannot listen on --metrics-address=%s: %s".formatted(address, e.getCause()), e);
    }
  }

  int getPort() {
    return port;
  }

  /** The registry refers to {@code metrics} weakly, so their worker must stay reachable. */
  void registerMetrics(List<WorkerMetric> metrics) {
    for (WorkerMetric metric : metrics) {
      switch (metric.kind()) {
        case GAUGE ->
            Gauge.builder(metric.name(), metric, WorkerMetric::readValue)
                .description(metric.description())
                .register(endpoint.getRegistry());
        case COUNTER ->
            FunctionCounter.builder(metric.name(), metric, WorkerMetric::readValue)
                .description(metric.description())
                .register(endpoint.getRegistry());
      }
    }
  }

  @Override
  public void close() {
    vertx.close().await();
    endpoint.close();
  }
}
