package dev.baton.core.port;

import java.util.List;

/** The wall clocks and disks of the servers of a shard's replicas, one in each region. */
@FunctionalInterface
public interface ReplicaSampler {
  /**
   * Returns nothing until this process has sampled a majority, and at least a majority afterward.
   */
  List<ReplicaSample> getSamples();
}
