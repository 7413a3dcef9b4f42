package dev.baton.storage.store;

import java.io.IOException;

/** One history is damaged, or was deleted during the read. The store remains usable. */
public final class UnreadableHistoryException extends IllegalStateException {
  private static final long serialVersionUID = 1L;

  UnreadableHistoryException(long instance, IOException cause) {
    super("Cannot read the history of instance=%d: %s".formatted(instance, cause), cause);
  }
}
