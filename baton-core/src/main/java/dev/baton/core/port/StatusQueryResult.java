package dev.baton.core.port;

import dev.baton.protocol.StepResult;

/** A provider's answer to a status query. */
public sealed interface StatusQueryResult {
  /** The provider's stored result for the key, which is succeeded or declined. */
  record Completed(StepResult result) implements StatusQueryResult {}

  /** The provider is processing the key. */
  record InProgress() implements StatusQueryResult {}

  /** The provider states that it has no record of the key. An attempt may still arrive. */
  record NotFound() implements StatusQueryResult {}

  /** Any other reply, or none. */
  record Inconclusive() implements StatusQueryResult {}
}
