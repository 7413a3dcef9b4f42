package dev.baton.harness.cluster;

import com.google.common.base.Joiner;
import dev.baton.harness.network.HostId;
import dev.baton.harness.network.Topology;
import java.util.List;

/**
 * Divides a machine between the regions and the harness. If it is too small to give each region its
 * own cores, all processes share them.
 *
 * @param cores the cores that the run may use; empty to leave the affinity alone
 */
public record CoreAllocation(List<Integer> cores, ClusterSpec spec) {
  private static final int MIN_HARNESS_CORE_COUNT = 2;

  public boolean isPinned() {
    return cores.size() >= getFirstHarnessIndex() + MIN_HARNESS_CORE_COUNT;
  }

  public List<String> getHarnessCommandPrefix() {
    return getCommandPrefix(getFirstHarnessIndex(), cores.size());
  }

  List<String> getHostCommandPrefix(HostId host) {
    int firstIndex = Topology.REGIONS.indexOf(host.region()) * spec.coresPerRegion();
    int coreCount = spec.coresPerRegion();
    if (spec.pinHosts()) {
      coreCount /= spec.serversPerRegion();
      firstIndex += (host.number() - 1) * coreCount;
    }
    return getCommandPrefix(firstIndex, firstIndex + coreCount);
  }

  private int getFirstHarnessIndex() {
    return Topology.REGIONS.size() * spec.coresPerRegion();
  }

  private List<String> getCommandPrefix(int fromIndex, int toIndex) {
    if (cores.isEmpty()) {
      return List.of();
    }
    return List.of(
        "taskset",
        "-c",
        Joiner.on(',').join(isPinned() ? cores.subList(fromIndex, toIndex) : cores));
  }
}
