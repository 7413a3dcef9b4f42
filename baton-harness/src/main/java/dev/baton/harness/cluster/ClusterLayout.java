package dev.baton.harness.cluster;

import dev.baton.harness.network.HostId;
import dev.baton.harness.network.Network;
import dev.baton.harness.network.Topology;
import dev.baton.harness.workload.ProviderSettings;
import java.net.URI;
import java.util.List;

/** What a test cluster consists of, and where each part listens. */
public record ClusterLayout(
    ClusterSpec spec, List<ProviderSettings> providers, Network network, RunDirectory directory) {

  public List<HostId> listHosts() {
    return Topology.listHosts(spec.serversPerRegion());
  }

  List<HostId> listInitialHosts() {
    return listHosts().stream().filter(host -> !isSpare(host)).toList();
  }

  boolean isSpare(HostId host) {
    return spec.spareHosts().containsKey(host.getName());
  }

  /** Returns the region that the system is told, which for a spare host may be a new one. */
  String getConfiguredRegion(HostId host) {
    return spec.spareHosts().getOrDefault(host.getName(), host.region());
  }

  public URI getServerUrl(HostId host) {
    return createUrl(network.getHostAddress(host), host.getFirstPort());
  }

  public List<URI> listServerUrls(String region) {
    return listHosts().stream()
        .filter(host -> host.region().equals(region))
        .map(this::getServerUrl)
        .toList();
  }

  public URI getProviderUrl(ProviderSettings provider) {
    int providerIndex = providers.indexOf(provider);
    return createUrl(
        network.getProviderAddress(providerIndex), Topology.FIRST_PROVIDER_PORT + providerIndex);
  }

  public Credentials getCredentials() {
    return new Credentials(this);
  }

  private URI createUrl(String address, int port) {
    return URI.create("%s://%s:%d".formatted(spec.secure() ? "https" : "http", address, port));
  }
}
