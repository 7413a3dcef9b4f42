package dev.baton.harness.client;

import dev.baton.sdk.failover.FailoverRequest;
import java.time.Duration;

/** How a client moves on from a server that refuses a request or does not answer it. */
public enum ClientFailover {
  /**
   * Each request begins in its own region, and moves on when its attempt has failed or timed out.
   */
  NEXT_REGION(TaskClient.REQUEST_TIMEOUT),
  /** The SDK's client: a slow attempt is hedged, and later requests avoid its server. */
  SDK(FailoverRequest.ATTEMPT_TIMEOUT),
  /** As {@link #SDK}, which repeats every refused request, but within the SDK's retry budget. */
  SDK_WITH_RETRY_BUDGET(FailoverRequest.ATTEMPT_TIMEOUT);

  private final Duration attemptTimeout;

  ClientFailover(Duration attemptTimeout) {
    this.attemptTimeout = attemptTimeout;
  }

  Duration getAttemptTimeout() {
    return attemptTimeout;
  }
}
