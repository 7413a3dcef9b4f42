package dev.baton.server.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import java.util.ArrayList;
import java.util.List;

/**
 * One server.
 *
 * @param address of the HTTP API; the following ports are reserved for the node too
 */
public record NodeConfig(String name, String region, HostAndPort address) {
  public static final int PORT_COUNT = 5;
  private static final int MAX_PORT = 65_536 - PORT_COUNT;

  public NodeConfig {
    NameChecks.checkName("name", name);
    NameChecks.checkName("region", region);
    checkArgument(address != null, "address is required");
    checkAddress("address", address);
  }

  public static void checkAddress(String key, HostAndPort address) {
    int port = address.getPortOrDefault(0);
    checkArgument(
        !address.getHost().isEmpty() && port >= 1 && port <= MAX_PORT,
        "%s=%s must be HOST:PORT with a port from 1 to %s",
        key,
        address,
        MAX_PORT);
  }

  /**
   * Returns nodes on one host, which use {@link #PORT_COUNT} ports each from {@code firstPort}. The
   * first character of a name is the node's region.
   */
  public static List<NodeConfig> createColocatedNodes(
      List<String> names, String host, int firstPort) {
    List<NodeConfig> nodes = new ArrayList<>();
    for (String name : names) {
      int port = firstPort + nodes.size() * PORT_COUNT;
      nodes.add(new NodeConfig(name, name.substring(0, 1), HostAndPort.fromParts(host, port)));
    }
    return nodes;
  }

  public boolean sharesPortWith(NodeConfig other) {
    return address.getHost().equals(other.address.getHost())
        && Math.abs(address.getPort() - other.address.getPort()) < PORT_COUNT;
  }
}
