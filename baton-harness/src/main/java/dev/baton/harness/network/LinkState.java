package dev.baton.harness.network;

/**
 * The conditions of one direction of a link. Endpoints are indexes of namespaces.
 *
 * @param jitterNanos the upper bound of a uniformly distributed extra delay
 * @param lossProbability 1 for a cut link
 * @param dropsProviderPackets whether packets to and from the providers' ports are dropped
 */
record LinkState(
    int source,
    int destination,
    long delayNanos,
    long jitterNanos,
    double lossProbability,
    boolean dropsProviderPackets) {}
