package dev.baton.transport;

import java.io.IOException;

/** A request was certainly not sent, because there is no usable route to the node. */
public final class PeerUnreachableException extends IOException {
  private static final long serialVersionUID = 1L;

  public PeerUnreachableException(String nodeName) {
    super("No connection to node=" + nodeName);
  }

  PeerUnreachableException(String nodeName, String cause) {
    super("Cannot send to node=%s: %s".formatted(nodeName, cause));
  }
}
