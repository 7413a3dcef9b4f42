package dev.baton.server.tracing;

import dev.baton.protocol.FormatVersions;
import dev.baton.server.config.NodeConfig;
import dev.baton.server.config.TracingConfig;
import io.opentelemetry.exporter.otlp.http.trace.OtlpHttpSpanExporter;
import io.opentelemetry.sdk.resources.Resource;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.export.BatchSpanProcessor;
import io.opentelemetry.sdk.trace.samplers.Sampler;
import java.io.Closeable;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Sends a server's spans to a collector. */
public final class SpanExport implements Closeable {
  /** Holds a second of spans at 30,000 calls/s. Beyond it, spans are dropped. */
  private static final int MAX_QUEUED_SPAN_COUNT = 32_768;

  private static final int MAX_BATCH_SPAN_COUNT = 4_096;

  /** Short, because a crash loses the spans that wait. */
  private static final Duration EXPORT_INTERVAL = Duration.ofSeconds(1);

  private static final long FLUSH_TIMEOUT_SECONDS = 2;

  private final SdkTracerProvider provider;

  public SpanExport(TracingConfig config, String clusterName, NodeConfig node) {
    OtlpHttpSpanExporter exporter =
        OtlpHttpSpanExporter.builder()
            .setEndpoint(config.endpoint().toString())
            .setHeaders(config::headers)
            .build();
    provider =
        SdkTracerProvider.builder()
            .addResource(
                Resource.builder()
                    .put("service.name", "baton")
                    .put("service.namespace", clusterName)
                    .put("service.instance.id", node.name())
                    .put("service.version", FormatVersions.RELEASE)
                    .put("cloud.region", node.region())
                    .build())
            .setSampler(Sampler.parentBased(Sampler.traceIdRatioBased(config.sampleRatio())))
            .addSpanProcessor(
                BatchSpanProcessor.builder(exporter)
                    .setMaxQueueSize(MAX_QUEUED_SPAN_COUNT)
                    .setMaxExportBatchSize(MAX_BATCH_SPAN_COUNT)
                    .setScheduleDelay(EXPORT_INTERVAL)
                    .build())
            .build();
  }

  public ServerTracer createTracer() {
    return new ServerTracer(provider);
  }

  /** Exports the queued spans, unless the collector is slow. */
  @Override
  public void close() {
    provider.shutdown().join(FLUSH_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }
}
