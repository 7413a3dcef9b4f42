package dev.baton.harness.fault;

import dev.baton.harness.cluster.Host;
import dev.baton.harness.cluster.TestCluster;
import dev.baton.harness.load.LoadGenerator;
import dev.baton.harness.network.HostId;
import java.util.List;

/**
 * What a fault acts on.
 *
 * @param regionOffset the rotation that is applied to every region that the scenario names
 */
public record FaultContext(
    TestCluster cluster, LoadGenerator load, HostSelector target, int regionOffset) {

  List<Host> listTargetHosts() {
    return listHosts(target);
  }

  List<HostId> listTargetIds() {
    return listIds(target);
  }

  List<HostId> listIds(HostSelector selector) {
    return listHosts(selector).stream().map(Host::getId).toList();
  }

  String describeTarget() {
    return describeHosts(target);
  }

  String describeHosts(HostSelector selector) {
    return selector.rotateRegion(regionOffset).describeHosts();
  }

  private List<Host> listHosts(HostSelector selector) {
    HostSelector rotated = selector.rotateRegion(regionOffset);
    return cluster.getHosts().stream().filter(host -> rotated.matches(host.getId())).toList();
  }
}
