package dev.baton.harness.network;

/** Which of a host's traffic a degradation affects. Traffic with clients is never affected. */
public enum LinkKind {
  /** The traffic with the hosts of other regions. */
  PEERS,
  PROVIDERS
}
