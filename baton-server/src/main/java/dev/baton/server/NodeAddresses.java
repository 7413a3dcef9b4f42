package dev.baton.server;

import com.google.common.collect.Maps;
import com.google.common.net.HostAndPort;
import dev.baton.protocol.Member;
import dev.baton.protocol.Membership;
import dev.baton.server.config.ClusterConfig;
import dev.baton.server.membership.MembershipChanges;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** The addresses of the servers. Peer connections prefer the configuration to the membership. */
record NodeAddresses(ClusterConfig config, Membership membership) {
  static InetSocketAddress toPeerAddress(HostAndPort apiAddress) {
    return InetSocketAddress.createUnresolved(apiAddress.getHost(), apiAddress.getPort() + 1);
  }

  /** Includes the configured nodes, through which a server with an old disk finds the cluster. */
  Map<String, InetSocketAddress> listPeerAddresses() {
    return Maps.transformValues(listApiAddresses(), NodeAddresses::toPeerAddress);
  }

  /**
   * Returns the URLs for workers. A member's own report takes precedence over the membership. The
   * local configuration is not used, because its entry for a peer can be outdated.
   */
  Map<String, String> listServerUrls(Function<String, Optional<String>> reportedAddresses) {
    Map<String, String> urls = new HashMap<>();
    for (Member member : membership.getMembersList()) {
      HostAndPort address =
          HostAndPort.fromString(
              reportedAddresses.apply(member.getName()).orElse(member.getAddress()));
      if (MembershipChanges.isUrlAuthority(address)) {
        urls.put(member.getName(), config.security().getUrlScheme() + "://" + address);
      }
    }
    return urls;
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
