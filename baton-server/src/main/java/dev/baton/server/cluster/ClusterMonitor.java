package dev.baton.server.cluster;

import org.jspecify.annotations.Nullable;

/** This server's view of the cluster. Methods are thread-safe, do not block and need no quorum. */
public interface ClusterMonitor {
  /** Returns why this server is not ready, or null if it has caught up and reaches a majority. */
  @Nullable String findNotReadyReason();

  /** Returns whether this server needs all its CPU to catch up, and other regions are ready. */
  boolean isSaturatedByCatchUp();

  ClusterStatus getStatus();
}
