package dev.baton.testkit;

/** What a stubbed provider's configuration declares, which decides how a lost reply is settled. */
public enum ProviderGuarantee {
  /** The call is resent with the same key. */
  DEDUPLICATION,
  /** The outcome is queried. */
  STATUS_QUERY,
  /** The effect stays unresolved until {@link TestTask#resolveEffect}. */
  NONE
}
