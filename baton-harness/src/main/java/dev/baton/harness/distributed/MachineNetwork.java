package dev.baton.harness.distributed;

import static java.util.Objects.requireNonNull;

import dev.baton.harness.network.HostId;
import dev.baton.harness.network.Network;
import java.util.List;
import java.util.Map;

/** The user's own network, which the harness cannot cut. */
record MachineNetwork(Map<HostId, String> addressesByHost, List<String> addressesByProvider)
    implements Network {
  @Override
  public String getHostAddress(HostId host) {
    return requireNonNull(addressesByHost.get(host));
  }

  @Override
  public String getProviderAddress() {
    return getProviderAddress(0);
  }

  @Override
  public String getProviderAddress(int providerIndex) {
    return addressesByProvider.get(providerIndex);
  }

  @Override
  public Cut cutLinks(List<HostId> sources, List<HostId> destinations) {
    throw createRefusal();
  }

  @Override
  public Cut cutProviders(List<HostId> hosts) {
    throw createRefusal();
  }

  @Override
  public Cut disconnectHosts(List<HostId> hosts) {
    throw createRefusal();
  }

  @Override
  public void resetHost(HostId host) {
    throw createRefusal();
  }

  @Override
  public void close() {}

  private static UnsupportedOperationException createRefusal() {
    return new UnsupportedOperationException("The harness injects no fault on several machines");
  }
}
