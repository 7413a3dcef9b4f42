package dev.baton.harness.network;

/**
 * What a fault adds to one direction of a link.
 *
 * @param bytesPerSecond the bandwidth; 0 for no cap
 */
public record LinkDegradation(long delayNanos, double lossProbability, double bytesPerSecond) {}
