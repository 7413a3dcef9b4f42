package dev.baton.sdk.runtime;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import dev.baton.sdk.LocalAttempt;
import dev.baton.sdk.LocalStepFailedException;

/** The journaled value of a local attempt that threw. It is a payload, as its message may be. */
record LocalFailure(
    String type,
    String message,
    int attempt,
    @JsonProperty("idempotency_key") String idempotencyKey) {
  private static final int MAX_MESSAGE_LENGTH = 2_000;

  static LocalFailure describeException(Exception failure, LocalAttempt attempt) {
    return new LocalFailure(
        failure.getClass().getName(),
        Ascii.truncate(Strings.nullToEmpty(failure.getMessage()), MAX_MESSAGE_LENGTH, "..."),
        attempt.number(),
        attempt.idempotencyKey());
  }

  LocalStepFailedException createException(String stepName) {
    return new LocalStepFailedException(stepName, type, message, idempotencyKey, attempt);
  }
}
