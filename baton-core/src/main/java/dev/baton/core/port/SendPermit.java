package dev.baton.core.port;

/** The committed authorization to send one attempt once. It is safe for use by any thread. */
@FunctionalInterface
public interface SendPermit {
  /** The reason of an attempt that was not sent because of {@link Decision#DROP}. */
  String REVOCATION_REASON = "permit_revoked";

  /** What the gateway must do with the call. */
  enum Decision {
    /** Write the request now. A permit returns this at most once. */
    SEND,
    /** The send lease has lapsed. Ask again in a few milliseconds. */
    HOLD,
    /** The permit is revoked, expired or used. Report the attempt as not sent. */
    DROP
  }

  /** Must be called immediately before the socket write, after all queueing and connecting. */
  Decision tryConsume();
}
