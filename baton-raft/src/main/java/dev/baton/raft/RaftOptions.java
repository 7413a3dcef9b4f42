package dev.baton.raft;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * Timeouts and size limits. journal/raft-core.md has the measurements behind the defaults.
 *
 * @param heartbeatIntervalMillis the longest time between two envelopes to a peer
 * @param suspicionTimeoutMillis the silence of a leader's server after which pre-votes are sent
 * @param failureTimeoutMillis the silence after which an election starts. A peer whose envelopes
 *     have been punctual for a minute gets three quarters of this and the suspicion timeout.
 * @param retryIntervalMillis the time after which an unanswered message is repeated. It should
 *     exceed the round-trip time.
 * @param replicaTimeoutMillis how long a replica on a live server may leave its leader unanswered
 * @param electionTimeoutMillis how long a candidate waits for votes from live servers, a rejoining
 *     replica for one message of a copy, and a leader for its own disk. It must exceed the slowest
 *     sync.
 * @param maxMessageBytes the size at which no further entry is added to an append
 * @param maxInflightBytes the unacknowledged size at which sending to one follower pauses, and the
 *     size of a message to a rejoining replica
 * @param maxUncommittedBytes the size at which a leader refuses proposals
 * @param maxCachedBytes the size above which a replica drops synced entries from memory
 */
public record RaftOptions(
    long heartbeatIntervalMillis,
    long suspicionTimeoutMillis,
    long failureTimeoutMillis,
    long retryIntervalMillis,
    long replicaTimeoutMillis,
    long electionTimeoutMillis,
    long maxMessageBytes,
    long maxInflightBytes,
    long maxUncommittedBytes,
    long maxCachedBytes) {
  public static final RaftOptions DEFAULT =
      new RaftOptions(50, 200, 400, 200, 3_000, 15_000, 1 << 20, 4 << 20, 16 << 20, 4 << 20);

  public RaftOptions {
    checkArgument(
        0 < heartbeatIntervalMillis
            && heartbeatIntervalMillis < suspicionTimeoutMillis
            && suspicionTimeoutMillis <= failureTimeoutMillis,
        "Expected 0 < heartbeatIntervalMillis=%s < suspicionTimeoutMillis=%s <= failureTimeoutMillis=%s",
        heartbeatIntervalMillis,
        suspicionTimeoutMillis,
        failureTimeoutMillis);
    checkArgument(
        0 < retryIntervalMillis
            && retryIntervalMillis < Math.min(replicaTimeoutMillis, electionTimeoutMillis),
        "retryIntervalMillis=%s must be positive, and below replicaTimeoutMillis=%s and electionTimeoutMillis=%s",
        retryIntervalMillis,
        replicaTimeoutMillis,
        electionTimeoutMillis);
    checkArgument(
        maxMessageBytes > 0 && maxInflightBytes > 0 && maxUncommittedBytes > 0,
        "maxMessageBytes=%s, maxInflightBytes=%s and maxUncommittedBytes=%s must be positive",
        maxMessageBytes,
        maxInflightBytes,
        maxUncommittedBytes);
    checkArgument(maxCachedBytes >= 0, "maxCachedBytes=%s is negative", maxCachedBytes);
  }

  public RaftOptions withFailureDetection(
      long heartbeatMillis, long suspicionMillis, long failureMillis) {
    return new RaftOptions(
        heartbeatMillis,
        suspicionMillis,
        failureMillis,
        retryIntervalMillis,
        replicaTimeoutMillis,
        electionTimeoutMillis,
        maxMessageBytes,
        maxInflightBytes,
        maxUncommittedBytes,
        maxCachedBytes);
  }

  public RaftOptions withSizeLimits(
      long messageBytes, long inflightBytes, long uncommittedBytes, long cachedBytes) {
    return new RaftOptions(
        heartbeatIntervalMillis,
        suspicionTimeoutMillis,
        failureTimeoutMillis,
        retryIntervalMillis,
        replicaTimeoutMillis,
        electionTimeoutMillis,
        messageBytes,
        inflightBytes,
        uncommittedBytes,
        cachedBytes);
  }
}
