package dev.baton.gateway.config;

import org.jspecify.annotations.Nullable;

/**
 * Maps a reply to a status query to the state of the effect.
 *
 * @param resultPointer the part of a JSON reply that becomes the step's result; null saves the
 *     whole reply
 */
public record StatusQueryRule(ResponseCondition when, State state, @Nullable String resultPointer) {
  /** What the provider knows about the effect key. */
  public enum State {
    SUCCEEDED,
    DECLINED,
    IN_PROGRESS,
    NOT_FOUND
  }

  public StatusQueryRule {
    ConfigChecks.checkPresent("status_query.rules.when", when);
    ConfigChecks.checkPresent("status_query.rules.state", state);
    if (resultPointer != null) {
      ConfigChecks.checkJsonPointer("status_query.rules.result_pointer", resultPointer);
    }
  }
}
