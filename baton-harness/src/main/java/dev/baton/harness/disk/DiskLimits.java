package dev.baton.harness.disk;

/**
 * How slow a throttled disk is.
 *
 * @param bytesPerSecond the write throughput; 0 for no cap
 */
public record DiskLimits(long syncDelayNanos, double bytesPerSecond) {
  public static final DiskLimits NONE = new DiskLimits(0, 0);
}
