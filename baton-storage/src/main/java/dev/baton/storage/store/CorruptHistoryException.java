package dev.baton.storage.store;

import java.io.IOException;

/** A history file lacks what the database says that it holds. */
final class CorruptHistoryException extends IOException {
  private static final long serialVersionUID = 1L;

  CorruptHistoryException(String message) {
    super(message);
  }
}
