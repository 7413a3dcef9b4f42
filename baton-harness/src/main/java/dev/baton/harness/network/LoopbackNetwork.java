package dev.baton.harness.network;

import dev.baton.harness.system.LoopbackPorts;
import java.io.IOException;
import java.util.List;

/**
 * Puts every host on 127.0.0.1. There is no delay, no partition, and a crash resets connections.
 */
public final class LoopbackNetwork implements Network {
  /**
   * Refuses ports that are in use, so that the harness never mistakes another cluster for its own.
   */
  public LoopbackNetwork(List<HostId> hosts) throws IOException {
    for (HostId host : hosts) {
      checkPortIsFree(host.getFirstPort());
    }
    checkPortIsFree(Topology.FIRST_PROVIDER_PORT);
    checkPortIsFree(Topology.PROVIDER_CONTROL_PORT);
  }

  @Override
  public String getHostAddress(HostId host) {
    return LoopbackPorts.ADDRESS;
  }

  @Override
  public String getProviderAddress() {
    return LoopbackPorts.ADDRESS;
  }

  @Override
  public Cut cutLinks(List<HostId> sources, List<HostId> destinations) {
    throw new UnsupportedOperationException("Cutting a link needs network namespaces.");
  }

  @Override
  public Cut cutProviders(List<HostId> hosts) {
    throw new UnsupportedOperationException("Cutting off providers needs network namespaces.");
  }

  /** Does nothing: here, hosts whose processes have been killed refuse connections instead. */
  @Override
  public Cut disconnectHosts(List<HostId> hosts) {
    return new Cut() {
      @Override
      public boolean hasTakenEffect() {
        return false;
      }

      @Override
      public void restoreLinks() {}
    };
  }

  @Override
  public void resetHost(HostId host) {}

  @Override
  public void close() {}

  private static void checkPortIsFree(int port) throws IOException {
    if (!LoopbackPorts.isPortFree(port)) {
      throw new IOException(
          "%s:%d is in use. Is baton dev already running?".formatted(LoopbackPorts.ADDRESS, port));
    }
  }
}
