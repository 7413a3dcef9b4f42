package dev.baton.server.config;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import java.net.URI;
import java.util.Map;
import java.util.Set;

/**
 * Where a server exports its spans.
 *
 * @param endpoint the full URL of a collector's OTLP/HTTP receiver for traces
 * @param headers sent with each export, for the collector's credentials
 * @param sampleRatio the fraction of the starts without a {@code traceparent} that are traced
 */
public record TracingConfig(URI endpoint, Map<String, String> headers, Double sampleRatio) {
  public TracingConfig {
    headers = requireNonNullElse(headers, Map.of());
    sampleRatio = requireNonNullElse(sampleRatio, 1.0);
    checkArgument(
        endpoint != null
            && endpoint.getHost() != null
            && Set.of("http", "https").contains(String.valueOf(endpoint.getScheme()))
            && endpoint.getPath().length() > 1,
        "endpoint must be a URL with a path, such as http://collector:4318/v1/traces");
    checkArgument(
        sampleRatio >= 0 && sampleRatio <= 1, "sample_ratio=%s must be from 0 to 1", sampleRatio);
  }

  /** Leaves out the headers, which can be secret. */
  @Override
  public String toString() {
    return "TracingConfig[sampleRatio=" + sampleRatio + "]";
  }
}
