package dev.baton.core.port;

import dev.baton.protocol.ProviderRequest;

/**
 * One attempt of an effect or query step.
 *
 * @param effectKey empty for a query step, which carries no idempotency key
 * @param traceParent the W3C traceparent of the attempt's span, else the task's, or empty
 */
public record ProviderCall(
    ProviderRequest request, String effectKey, long ownerEpoch, String traceParent) {}
