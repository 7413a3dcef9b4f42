package dev.baton.spring;

import dev.baton.sdk.BatonWorker;
import dev.baton.sdk.WorkerMetric;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import org.springframework.beans.factory.ObjectProvider;

/** Registers the running worker's metrics with Micrometer, if the application has a registry. */
final class WorkerMeters implements WorkerLifecycle.Listener {
  private final ObjectProvider<MeterRegistry> registries;
  private List<Meter> meters = List.of();

  WorkerMeters(ObjectProvider<MeterRegistry> registries) {
    this.registries = registries;
  }

  @Override
  public void onStarted(BatonWorker worker) {
    registries.ifAvailable(
        registry ->
            meters =
                worker.getMetrics().stream()
                    .map(metric -> registerMetric(metric, registry))
                    .toList());
  }

  @Override
  public void onStopped() {
    registries.ifAvailable(registry -> meters.forEach(registry::remove));
  }

  private static Meter registerMetric(WorkerMetric metric, MeterRegistry registry) {
    return switch (metric.kind()) {
      case GAUGE ->
          Gauge.builder(metric.name(), metric, WorkerMetric::readValue)
              .description(metric.description())
              .register(registry);
      case COUNTER ->
          FunctionCounter.builder(metric.name(), metric, WorkerMetric::readValue)
              .description(metric.description())
              .register(registry);
    };
  }
}
