package dev.baton.harness.fault;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonCreator;
import dev.baton.harness.cluster.ClusterSpec;
import dev.baton.harness.network.HostId;
import dev.baton.harness.network.Topology;

/** Names a region (a), one host (a2) or every host (all). */
public record HostSelector(String name) {
  static final HostSelector ALL = new HostSelector("all");

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public HostSelector {}

  boolean matches(HostId host) {
    return equals(ALL) || name.equals(host.region()) || name.equals(host.getName());
  }

  void checkCluster(ClusterSpec cluster) {
    checkArgument(
        Topology.listHosts(cluster.serversPerRegion()).stream().anyMatch(this::matches),
        "'%s' selects no host, expected a region (a, b, c), a host such as a1, or all",
        name);
  }

  /**
   * Moves the selection on by {@code regionOffset} regions: by 1, a becomes b and c2 becomes a2.
   */
  HostSelector rotateRegion(int regionOffset) {
    if (equals(ALL)) {
      return this;
    }
    int regionIndex = Topology.REGIONS.indexOf(name.substring(0, 1)) + regionOffset;
    return new HostSelector(
        Topology.REGIONS.get(regionIndex % Topology.REGIONS.size()) + name.substring(1));
  }

  String describeHosts() {
    if (equals(ALL)) {
      return "all regions";
    }
    return (Topology.REGIONS.contains(name) ? "region " : "host ") + name;
  }
}
