package dev.baton.server.http.exchange;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.EnumSet;
import java.util.Map;

/** Counts a server's problem documents by code, whichever component has refused the request. */
public final class ErrorCounters {
  private final Map<ErrorCode, Counter> counters;

  /** Registers every code at zero, so that a rate includes its first occurrence. */
  public ErrorCounters(MeterRegistry registry) {
    var errors =
        Counter.builder("baton.http.errors")
            .description("HTTP requests that were answered with a problem document.")
            .withRegistry(registry);
    counters =
        Maps.toMap(EnumSet.allOf(ErrorCode.class), code -> errors.withTag("code", code.name()));
  }

  void recordError(ErrorCode code) {
    requireNonNull(counters.get(code)).increment();
  }
}
