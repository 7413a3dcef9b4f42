package dev.baton.harness.report;

import dev.baton.harness.report.Figures.Latency;

/**
 * The time from one fault or heal to the next, with its takeover. It shows the overload targets.
 *
 * @param description the faults that are active
 * @param callDelay at the providers that have no fault of their own in the run
 * @param offeredStartsPerSecond new tasks, however often each was attempted
 * @param repliesPerSecond ended attempts of any request, timeouts included
 * @param refusalsPerSecond those of them that got 429
 * @param cores the CPU use of all servers and workers
 * @param recoverySeconds the time until the last stall, and the last second in which over 1% of the
 *     attempts got 429, had ended
 */
public record Period(
    String description,
    double startSeconds,
    double endSeconds,
    boolean hasOverload,
    boolean hasProviderFault,
    boolean followsHeal,
    double callsPerSecond,
    Latency callDelay,
    double offeredStartsPerSecond,
    double acceptedStartsPerSecond,
    double answeredReadsPerSecond,
    double repliesPerSecond,
    double refusalsPerSecond,
    double cores,
    double recoverySeconds) {}
