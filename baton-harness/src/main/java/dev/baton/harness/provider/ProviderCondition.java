package dev.baton.harness.provider;

/** A provider's behaviour, which a scenario changes at run time. */
public enum ProviderCondition {
  HEALTHY,
  /** Every call takes the provider's maximum latency. */
  SLOW,
  /** Every request is answered with 503 and not applied. */
  DOWN,
  /** Every call is answered with 429 and not applied, and status queries fail. */
  THROTTLED
}
