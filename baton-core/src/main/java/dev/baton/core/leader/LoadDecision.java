package dev.baton.core.leader;

/**
 * The leader's answer to an owner's request for a history.
 *
 * @param isGranted false if the owner must repeat the request as an isolated load
 * @param workerLossCount the number of workers that were lost while they ran the task
 */
public record LoadDecision(boolean isGranted, int workerLossCount) {}
