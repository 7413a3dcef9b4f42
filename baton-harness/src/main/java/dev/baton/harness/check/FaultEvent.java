package dev.baton.harness.check;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One injected fault. Times are {@link System#nanoTime} readings.
 *
 * @param regions the names of the regions whose servers, workers or links are affected
 * @param provider the affected provider of a {@link FaultImpact#PROVIDER_FAULT}
 * @param startNanos read before the injection began
 * @param injectedNanos read after the fault was completely in effect
 * @param healNanos read before the heal, restart or resume began; or {@link #NOT_HEALED}
 */
public record FaultEvent(
    String description,
    FaultImpact impact,
    Set<String> regions,
    @Nullable String provider,
    long startNanos,
    long injectedNanos,
    long healNanos) {
  public static final long NOT_HEALED = Times.NEVER;
}
