package dev.baton.harness.check;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What a scenario requires in addition to the promises. An absent key requires nothing.
 *
 * @param maxTakeover the limit for the takeover time of each fault
 * @param maxHealTakeover the limit for the takeover time of each heal
 * @param maxCallDelayP99 the limit for each provider that had no fault of its own
 * @param staleWorkRefused a stale or isolated process must have been refused something
 * @param overloadRefused a start must have been refused with 429
 */
public record Expectations(
    @Nullable Duration maxTakeover,
    @Nullable Duration maxHealTakeover,
    @Nullable Duration maxResolution,
    @Nullable Duration maxCallDelayP99,
    double minCallsPerSecond,
    boolean staleWorkRefused,
    boolean overloadRefused) {
  public static final Expectations NONE = new Expectations(null, null, null, null, 0, false, false);

  /** Returns these expectations for a run whose rates are multiplied by {@code factor}. */
  public Expectations withScale(double factor) {
    return new Expectations(
        maxTakeover,
        maxHealTakeover,
        maxResolution,
        maxCallDelayP99,
        minCallsPerSecond * factor,
        staleWorkRefused,
        overloadRefused);
  }
}
