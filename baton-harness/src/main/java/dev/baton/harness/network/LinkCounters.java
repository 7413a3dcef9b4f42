package dev.baton.harness.network;

/**
 * What one direction of a link has done since it was created.
 *
 * @param degradablePacketBytes the bytes that a degradation would affect: all between hosts, and
 *     otherwise those of providers
 */
record LinkCounters(
    long droppedPacketCount, long degradedPacketCount, long degradablePacketBytes) {}
