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
 * @param ownersUnchanged no task may change its owner, as it does in a false takeover
 * @param queryCapRespected no status query may exceed the cap of its provider
 */
public record Expectations(
    @Nullable Duration maxTakeover,
    @Nullable Duration maxHealTakeover,
    @Nullable Duration maxResolution,
    @Nullable Duration maxCallDelayP99,
    @Nullable Duration maxSignalBurst,
    double minCallsPerSecond,
    boolean staleWorkRefused,
    boolean overloadRefused,
    boolean ownersUnchanged,
    boolean queryCapRespected) {
  public static final Expectations NONE =
      new Expectations(null, null, null, null, null, 0, false, false, false, false);

  /** Returns these expectations for a run whose rates are multiplied by {@code factor}. */
  public Expectations withScale(double factor) {
    return new Expectations(
        maxTakeover,
        maxHealTakeover,
        maxResolution,
        maxCallDelayP99,
        maxSignalBurst,
        minCallsPerSecond * factor,
        staleWorkRefused,
        overloadRefused,
        ownersUnchanged,
        queryCapRespected);
  }
}
