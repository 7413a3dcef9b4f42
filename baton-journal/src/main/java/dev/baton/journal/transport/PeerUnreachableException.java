package dev.baton.journal.transport;

import java.io.IOException;

/** A request was certainly not sent, because there is no route to the node. */
public final class PeerUnreachableException extends IOException {
  private static final long serialVersionUID = 1L;

  public PeerUnreachableException(String nodeName) {
    super("No connection to node=" + nodeName);
  }
}
