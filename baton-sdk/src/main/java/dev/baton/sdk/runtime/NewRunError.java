package dev.baton.sdk.runtime;

import com.google.protobuf.ByteString;

/** Unwinds task code that continues as a new run. An error passes its {@code catch} blocks. */
final class NewRunError extends Error {
  private static final long serialVersionUID = 1;

  private final ByteString input;

  NewRunError(ByteString input) {
    super(
        "The task continues as a new run. Task code must not catch this error.",
        null,
        false,
        false);
    this.input = input;
  }

  ByteString getInput() {
    return input;
  }
}
