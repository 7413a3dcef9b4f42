package dev.baton.sdk;

/**
 * One run of a {@link LocalStep}'s code.
 *
 * @param idempotencyKey 20 characters of {@code [a-z2-7]} that identify the step in its task. They
 *     are the same in every attempt, on every worker and after an operator's retry
 * @param number counts from 1. No two runs of a step have the same number, unless its task is reset
 * @param ownerEpoch a fencing token, as {@link TaskContext#getOwnerEpoch}
 */
public record LocalAttempt(String idempotencyKey, int number, long ownerEpoch) {}
