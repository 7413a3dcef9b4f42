package dev.baton.replica.catchup;

import java.io.IOException;

/** The local disk holds writes that the cluster has given up. */
final class RefusedDiskException extends IOException {
  RefusedDiskException(String reason) {
    super(reason + " Restart this server with an empty data directory.");
  }
}
