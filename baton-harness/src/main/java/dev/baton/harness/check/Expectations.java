package dev.baton.harness.check;

import dev.baton.harness.workload.Settings;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What a scenario requires in addition to the promises. An absent key requires nothing.
 *
 * @param maxTakeover the limit for the takeover time of each fault
 * @param maxMedianTakeover the limit for the median of those times
 * @param maxHealTakeover the limit for the takeover time of each heal
 * @param maxPeakCallDelay the limit for the peak call delay of each fault
 * @param maxMedianPeakCallDelay the limit for the median of those delays
 * @param maxHealPeakCallDelay the limit for the peak call delay of each heal
 * @param maxStalls how many stalls the whole measurement may have
 * @param maxCallDelayP50 the limit for each provider that had no fault of its own
 * @param maxCallDelayP99 the same for the 99th percentile
 * @param maxDelayedStaleCalls how many calls a fault may hold up until their epoch is superseded
 * @param staleWorkRefused a stale or isolated process must have been refused something
 * @param overloadRefused a start, an awaited signal or a decision must have been refused with 429
 * @param ownersUnchanged no task may change its owner, as it does in a false takeover
 * @param queryCapRespected no status query may exceed the cap of its provider
 */
public record Expectations(
    @Nullable Duration maxTakeover,
    @Nullable Duration maxMedianTakeover,
    @Nullable Duration maxHealTakeover,
    @Nullable Duration maxPeakCallDelay,
    @Nullable Duration maxMedianPeakCallDelay,
    @Nullable Duration maxHealPeakCallDelay,
    @Nullable Integer maxStalls,
    @Nullable Duration maxResolution,
    @Nullable Duration maxCallDelayP50,
    @Nullable Duration maxCallDelayP99,
    @Nullable Duration maxSignalBurst,
    @Nullable Integer maxDelayedStaleCalls,
    @Nullable ResourceLimits resources,
    @Nullable OverloadLimits overload,
    double minCallsPerSecond,
    boolean staleWorkRefused,
    boolean overloadRefused,
    boolean ownersUnchanged,
    boolean queryCapRespected) {
  public static final Expectations NONE = Settings.createDefaults(Expectations.class);

  /** Limits for each server, except for the CPU per call and the disk writes per payload byte. */
  public record ResourceLimits(
      @Nullable Double maxCpuMicrosPerCall,
      @Nullable Double maxDiskBytesPerPayloadByte,
      @Nullable Double maxCores,
      @Nullable Double maxResidentMib,
      @Nullable Double maxResidentGrowthPercent,
      @Nullable Double maxDiskGrowthPercent) {}

  /**
   * Limits for each period between two faults or heals, with its takeover.
   *
   * @param minCallsPerSecond for the periods without a provider's fault
   * @param minSurgeCallsPerSecond for those of them with an overload fault
   * @param maxCallDelayP99 at the providers that have no fault of their own
   * @param maxRecovery for a period that follows a heal, unless an overload fault is active
   * @param surgeRefused each period with an overload fault must have a 429 reply, to a request of
   *     any kind
   */
  public record OverloadLimits(
      double minCallsPerSecond,
      double minSurgeCallsPerSecond,
      @Nullable Duration maxCallDelayP99,
      @Nullable Duration maxRecovery,
      boolean surgeRefused) {
    OverloadLimits withScale(double factor) {
      return new OverloadLimits(
          minCallsPerSecond * factor,
          minSurgeCallsPerSecond * factor,
          maxCallDelayP99,
          maxRecovery,
          surgeRefused);
    }
  }

  /** Returns these expectations for a run whose rates are multiplied by {@code factor}. */
  public Expectations withScale(double factor) {
    return new Expectations(
        maxTakeover,
        maxMedianTakeover,
        maxHealTakeover,
        maxPeakCallDelay,
        maxMedianPeakCallDelay,
        maxHealPeakCallDelay,
        maxStalls,
        maxResolution,
        maxCallDelayP50,
        maxCallDelayP99,
        maxSignalBurst,
        maxDelayedStaleCalls,
        resources,
        overload == null ? null : overload.withScale(factor),
        minCallsPerSecond * factor,
        staleWorkRefused,
        overloadRefused,
        ownersUnchanged,
        queryCapRespected);
  }
}
