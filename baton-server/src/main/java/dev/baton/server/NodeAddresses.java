package dev.baton.server;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.net.HostAndPort;
import dev.baton.protocol.Member;
import dev.baton.protocol.Membership;
import dev.baton.server.config.ClusterConfig;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;

/** The addresses of the servers. For a node that both name, the configuration takes precedence. */
record NodeAddresses(ClusterConfig config, Membership membership) {
  static InetSocketAddress toPeerAddress(HostAndPort apiAddress) {
    return InetSocketAddress.createUnresolved(apiAddress.getHost(), apiAddress.getPort() + 1);
  }

  /** Includes the configured nodes, through which a server with an old disk finds the cluster. */
  Map<String, InetSocketAddress> listPeerAddresses() {
    return Maps.transformValues(listApiAddresses(), NodeAddresses::toPeerAddress);
  }

  Map<String, String> listServerUrls() {
    Map<String, HostAndPort> addresses = listApiAddresses();
    return Maps.toMap(
        Lists.transform(membership.getMembersList(), Member::getName),
        name -> config.security().getUrlScheme() + "://" + addresses.get(name));
  }

  private Map<String, HostAndPort> listApiAddresses() {
    Map<String, HostAndPort> addresses = new HashMap<>();
    for (Member member : membership.getMembersList()) {
      addresses.put(member.getName(), HostAndPort.fromString(member.getAddress()));
    }
    config.nodes().forEach(node -> addresses.put(node.name(), node.address()));
    membership.getRemovedNamesList().forEach(addresses::remove);
    return addresses;
  }
}
