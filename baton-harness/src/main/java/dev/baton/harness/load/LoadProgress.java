package dev.baton.harness.load;

/**
 * A live estimate for display. The first four counts are cumulative and the others are current. The
 * report's figures come from the checker instead.
 */
public record LoadProgress(
    long acknowledgedTaskCount,
    long finishedTaskCount,
    long callCount,
    long refusedRequestCount,
    int liveTaskCount,
    int overdueTaskCount,
    int unresolvedEffectCount) {}
