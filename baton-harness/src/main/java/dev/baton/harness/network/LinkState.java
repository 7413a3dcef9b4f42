package dev.baton.harness.network;

import org.jspecify.annotations.Nullable;

/**
 * The conditions of one direction of a link. Endpoints are indexes of namespaces.
 *
 * @param jitterNanos the upper bound of a uniformly distributed extra delay
 * @param lossProbability 1 for a cut link
 * @param dropsProviderPackets whether packets to and from the providers' ports are dropped
 * @param degradation null for none; on a link to the clients, it affects only the providers'
 *     packets
 */
record LinkState(
    int source,
    int destination,
    long delayNanos,
    long jitterNanos,
    double lossProbability,
    boolean dropsProviderPackets,
    @Nullable LinkDegradation degradation) {
  /** The namespace of the clients and providers. */
  static final int CLIENT_INDEX = 0;
}
