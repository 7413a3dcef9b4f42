package dev.baton.harness.network;

import java.util.List;
import java.util.Optional;

/** Connects the hosts to each other and to the clients and providers. */
public interface Network extends AutoCloseable {
  String getHostAddress(HostId host);

  /** Returns the address of the calling process, which the providers share. */
  String getProviderAddress();

  default String getProviderAddress(int providerIndex) {
    return getProviderAddress();
  }

  /** Returns the words that make the command after them run on the host's network. */
  default List<String> getCommandPrefix(HostId host) {
    return List.of();
  }

  /** Returns the process that carries the packets, if there is one. */
  default Optional<ProcessHandle> getForwarder() {
    return Optional.empty();
  }

  /** Drops what the sources send to the destinations. The reverse direction is not affected. */
  Cut cutLinks(List<HostId> sources, List<HostId> destinations);

  /** Drops the packets between the hosts and the providers. */
  Cut cutProviders(List<HostId> hosts);

  /** Drops every packet to and from the hosts, so that no TCP reset reveals their failure. */
  Cut disconnectHosts(List<HostId> hosts);

  /**
   * Degrades both directions of the hosts' links. Of overlapping degradations, the latest applies.
   */
  default Cut degradeLinks(List<HostId> hosts, LinkKind kind, LinkDegradation degradation) {
    throw new UnsupportedOperationException("Degrading a link needs network namespaces.");
  }

  /** Returns the mean number of bytes that one direction of the hosts' links has carried. */
  default double countMeanLinkBytes(List<HostId> hosts, LinkKind kind) {
    throw new UnsupportedOperationException("Measuring a link needs network namespaces.");
  }

  /** Forgets all connections of a stopped host, as a reboot does, so that none retransmits. */
  void resetHost(HostId host);

  @Override
  void close();

  /** A set of links that drop or degrade packets. A link is whole once all its cuts are healed. */
  interface Cut {
    /** Returns whether these links have dropped or degraded a packet since the cut began. */
    boolean hasTakenEffect();

    void restoreLinks();
  }
}
