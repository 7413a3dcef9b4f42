package dev.baton.replica.catchup;

import java.io.IOException;

/** A peer could not supply what the replica needs. A later attempt or another peer may. */
public final class CatchUpException extends IOException {
  private static final long serialVersionUID = 1L;

  CatchUpException(String message) {
    super(message);
  }

  CatchUpException(String message, Throwable cause) {
    super(message, cause);
  }
}
