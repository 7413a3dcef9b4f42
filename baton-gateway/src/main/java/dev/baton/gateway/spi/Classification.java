package dev.baton.gateway.spi;

/** What a provider's reply says about one attempt. */
public enum Classification {
  /** The effect is applied. */
  SUCCEEDED,
  /** This attempt was rejected, which says nothing about other attempts. */
  DECLINED,
  /** The rejection is the provider's stored result for the key, so it covers every attempt. */
  DECLINED_STORED,
  /** The provider has the request. A status query or a webhook will supply the outcome. */
  ACCEPTED,
  /** This attempt certainly had no effect, so it is sent again even without deduplication. */
  NOT_APPLIED,
  /** The attempt may or may not have been applied. */
  UNKNOWN,
  /** The attempt is unknown, and a resend would not settle it, so there is none. */
  UNKNOWN_WITHOUT_RESEND
}
