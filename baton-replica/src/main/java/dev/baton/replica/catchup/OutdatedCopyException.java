package dev.baton.replica.catchup;

import java.io.IOException;

/** A replica that is no voter has copied the shard before an accepted loss, and must copy again. */
public final class OutdatedCopyException extends IOException {
  private static final long serialVersionUID = 1L;

  private final long acceptedTerm;

  public OutdatedCopyException(long acceptedTerm) {
    super(
        "The local copy predates the data loss that was accepted in term=%d"
            .formatted(acceptedTerm));
    this.acceptedTerm = acceptedTerm;
  }

  public long getAcceptedTerm() {
    return acceptedTerm;
  }
}
