package dev.baton.harness.network;

import com.google.common.collect.ImmutableList;
import java.util.List;

/** The fixed names and ports of the test cluster. */
public final class Topology {
  public static final ImmutableList<String> REGIONS = ImmutableList.of("a", "b", "c");
  public static final int MAX_HOSTS_PER_REGION = 20;
  public static final int FIRST_PROVIDER_PORT = 7400;
  public static final int MAX_PROVIDER_COUNT = 200;
  public static final int PROVIDER_CONTROL_PORT = FIRST_PROVIDER_PORT + MAX_PROVIDER_COUNT;

  private Topology() {}

  /** Lists the hosts in the order a1, a2, ..., b1, b2, .... */
  public static List<HostId> listHosts(int hostsPerRegion) {
    var hosts = ImmutableList.<HostId>builder();
    for (String region : REGIONS) {
      for (int number = 1; number <= hostsPerRegion; number++) {
        hosts.add(new HostId(region, number));
      }
    }
    return hosts.build();
  }

  static boolean isProviderPort(int port) {
    return port >= FIRST_PROVIDER_PORT && port < FIRST_PROVIDER_PORT + MAX_PROVIDER_COUNT;
  }
}
