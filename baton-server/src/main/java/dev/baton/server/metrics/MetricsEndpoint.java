package dev.baton.server.metrics;

import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.vertx.core.Handler;
import io.vertx.ext.web.RoutingContext;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Stream;

/** Serves the Prometheus text format, with the metrics of the process and the JVM. */
public final class MetricsEndpoint implements Handler<RoutingContext>, AutoCloseable {
  private static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  /** Micrometer's names for these break the Prometheus naming rules. */
  private static final Set<String> EXCLUDED_METERS = Set.of("system.cpu.count", "process.cpu.time");

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final JvmGcMetrics gcMetrics = new JvmGcMetrics();

  public MetricsEndpoint(Path dataDirectory) {
    this();
    new DiskSpaceMetrics(dataDirectory.toFile()).bindTo(registry);
  }

  /** For a process without a data directory. */
  public MetricsEndpoint() {
    registry.config().meterFilter(MeterFilter.deny(id -> EXCLUDED_METERS.contains(id.getName())));
    Stream.of(
            gcMetrics,
            new JvmMemoryMetrics(),
            new JvmThreadMetrics(),
            new ProcessorMetrics(),
            new FileDescriptorMetrics(),
            new UptimeMetrics())
        .forEach(binder -> binder.bindTo(registry));
  }

  public PrometheusMeterRegistry getRegistry() {
    return registry;
  }

  @Override
  public void handle(RoutingContext context) {
    context
        .vertx()
        .executeBlocking(() -> registry.scrape(CONTENT_TYPE))
        .onSuccess(text -> context.response().putHeader("Content-Type", CONTENT_TYPE).end(text))
        .onFailure(context::fail);
  }

  @Override
  public void close() {
    gcMetrics.close();
    registry.close();
  }
}
