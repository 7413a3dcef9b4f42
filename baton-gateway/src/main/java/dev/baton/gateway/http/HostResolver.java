package dev.baton.gateway.http;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;

/** Resolves host names. It may block. */
public interface HostResolver {
  /** The JDK caches its answers, by default for 30 s. */
  HostResolver SYSTEM = host -> List.of(InetAddress.getAllByName(host));

  /** Returns at least one address, in order of preference. */
  List<InetAddress> resolveHost(String host) throws UnknownHostException;
}
