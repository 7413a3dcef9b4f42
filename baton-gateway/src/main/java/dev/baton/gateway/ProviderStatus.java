package dev.baton.gateway;

import dev.baton.protocol.AttemptStatus;
import java.util.Map;

/**
 * One provider as this server's gateway sees it.
 *
 * @param circuitOpen calls are throttled because of failures or a Retry-After header
 * @param openCallCount the calls that are reserved, queued or in flight
 * @param attemptCounts the finished attempts since the server started
 * @param statusQueryCount the finished status queries since the server started
 */
public record ProviderStatus(
    String name,
    boolean reachable,
    boolean circuitOpen,
    int openCallCount,
    Map<AttemptStatus, Long> attemptCounts,
    long statusQueryCount) {}
