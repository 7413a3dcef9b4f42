package dev.baton.core.port;

/**
 * What is known about the server of one of a shard's replicas.
 *
 * @param earliestWallMillis a lower bound of its wall clock at this moment
 * @param latestWallMillis an upper bound, which differs by the round trip of the last sample
 * @param diskProof {@link DiskProof#NONE} unless the server has answered in the last seconds
 */
public record ReplicaSample(
    String nodeName, long earliestWallMillis, long latestWallMillis, DiskProof diskProof) {}
