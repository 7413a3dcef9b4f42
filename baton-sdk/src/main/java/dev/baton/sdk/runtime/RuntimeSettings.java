package dev.baton.sdk.runtime;

import static com.google.common.base.Preconditions.checkArgument;

import io.opentelemetry.api.trace.TracerProvider;
import java.time.Duration;

/**
 * The settings of a {@link TaskRuntime}, as {@link dev.baton.sdk.BatonWorker.Builder} defines them.
 */
public record RuntimeSettings(
    long cacheLimitBytes,
    Duration codeTimeout,
    Duration deploymentTimeout,
    TracerProvider tracerProvider) {
  /** The cache leaves half of the heap for the collector and for errors of its estimate. */
  public static final RuntimeSettings DEFAULT =
      new RuntimeSettings(
          Runtime.getRuntime().maxMemory() / 2,
          Duration.ofMinutes(1),
          Duration.ofMinutes(10),
          TracerProvider.noop());

  public RuntimeSettings {
    checkArgument(cacheLimitBytes >= 0, "cacheLimitBytes=%s is negative", cacheLimitBytes);
    checkArgument(codeTimeout.isPositive(), "codeTimeout=%s is not positive", codeTimeout);
    checkArgument(
        !deploymentTimeout.isNegative(), "deploymentTimeout=%s is negative", deploymentTimeout);
  }
}
