package dev.baton.harness.network;

/** One simulated machine. {@code number} counts from 1 within the region. */
public record HostId(String region, int number) {
  public String getName() {
    return region + number;
  }

  public String getServerName() {
    return "server-" + getName();
  }

  public String getWorkerName(int workerNumber) {
    return "worker-%s-%d".formatted(getName(), workerNumber);
  }

  /**
   * Returns the first of ten ports that no other host uses: 7100 for a1, 7210 for b2, 8100 for a11.
   */
  public int getFirstPort() {
    int index = number - 1;
    return 7100 + 1000 * (index / 10) + 100 * Topology.REGIONS.indexOf(region) + 10 * (index % 10);
  }
}
