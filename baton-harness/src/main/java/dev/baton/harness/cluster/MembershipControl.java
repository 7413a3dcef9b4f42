package dev.baton.harness.cluster;

import dev.baton.harness.network.HostId;
import java.util.List;

/** Changes the servers of a running cluster. Methods block until all replicas have moved. */
public interface MembershipControl {
  void addServers(List<HostId> hosts) throws InterruptedException;

  void removeServers(List<HostId> hosts) throws InterruptedException;
}
