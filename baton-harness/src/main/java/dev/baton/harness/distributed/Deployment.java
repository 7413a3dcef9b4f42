package dev.baton.harness.distributed;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import dev.baton.harness.cluster.ClusterLayout;
import dev.baton.harness.cluster.ClusterSpec;
import dev.baton.harness.cluster.RunDirectory;
import dev.baton.harness.network.HostId;
import dev.baton.harness.network.Topology;
import dev.baton.harness.provider.ProviderControl;
import dev.baton.harness.scenario.Scenario;
import dev.baton.harness.workload.ProviderSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A scenario and the addresses of its machines. Each load generator runs its own copy of the
 * providers, so all events of one task are timed by one clock.
 *
 * @param serverAddresses in the order a1, a2, ..., b1, b2, ...
 */
public record Deployment(
    Scenario scenario, List<String> serverAddresses, List<String> loadAddresses) {
  public Deployment {
    ClusterSpec spec = scenario.cluster();
    int hostCount = Topology.listHosts(spec.serversPerRegion()).size();
    checkArgument(
        serverAddresses.size() == hostCount,
        "--server-addresses has %s addresses, expected %s",
        serverAddresses.size(),
        hostCount);
    int maxLoadCount = Topology.MAX_PROVIDER_COUNT / scenario.providers().size();
    checkArgument(
        loadAddresses.size() <= maxLoadCount,
        "--load-addresses has %s addresses, expected at most %s",
        loadAddresses.size(),
        maxLoadCount);
    checkArgument(
        scenario.faults().isEmpty() && scenario.randomFaults() == null,
        "The scenario has faults, which only fault-test injects. Remove them with --set faults=[]");
  }

  /** Writes the certificates and tokens that all machines of a secure run need. */
  public void createCredentials(Path outputDirectory) throws IOException {
    checkArgument(scenario.cluster().secure(), "The scenario does not have cluster.secure: true");
    createLayout(RunDirectory.createDirectory(outputDirectory)).getCredentials().createFiles();
  }

  /** Creates a part's output directory, with a copy of the credentials if the run is secure. */
  ClusterLayout prepareLayout(Path outputDirectory, @Nullable Path credentialsDirectory)
      throws IOException {
    checkArgument(
        scenario.cluster().secure() == (credentialsDirectory != null),
        "--credentials-dir is required with cluster.secure: true, and not permitted without it");
    ClusterLayout layout = createLayout(RunDirectory.createDirectory(outputDirectory));
    if (credentialsDirectory != null) {
      layout.getCredentials().copyFiles(credentialsDirectory);
    }
    return layout;
  }

  /** Lists the hosts that are members from the start. A spare host need not run. */
  List<HostId> listInitialHosts() {
    return listHosts().stream()
        .filter(host -> !scenario.cluster().spareHosts().containsKey(host.getName()))
        .toList();
  }

  List<HostId> listHosts() {
    return Topology.listHosts(scenario.cluster().serversPerRegion());
  }

  /**
   * Lists one load generator's providers, which have its number in their names and its share of the
   * caps.
   */
  List<ProviderSettings> listProviders(int loadIndex) {
    return scenario.providers().stream()
        .map(
            provider ->
                provider.withNameAndScale(
                    provider.name() + "-" + (loadIndex + 1), 1.0 / loadAddresses.size()))
        .toList();
  }

  static int getControlPort(int loadIndex) {
    return Topology.PROVIDER_CONTROL_PORT + loadIndex;
  }

  ProviderControl createProviderControl(int loadIndex) {
    return new ProviderControl(loadAddresses.get(loadIndex), getControlPort(loadIndex));
  }

  private ClusterLayout createLayout(RunDirectory directory) {
    List<ProviderSettings> providers = new ArrayList<>();
    List<String> providerAddresses = new ArrayList<>();
    for (int loadIndex = 0; loadIndex < loadAddresses.size(); loadIndex++) {
      for (ProviderSettings provider : listProviders(loadIndex)) {
        providers.add(provider);
        providerAddresses.add(loadAddresses.get(loadIndex));
      }
    }
    List<HostId> hosts = listHosts();
    var network =
        new MachineNetwork(
            Maps.toMap(hosts, host -> serverAddresses.get(hosts.indexOf(host))), providerAddresses);
    return new ClusterLayout(scenario.cluster(), providers, network, directory);
  }
}
