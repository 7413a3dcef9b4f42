package dev.baton.server.cluster;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Passes an operator's acceptance of lost writes to the replicas that wait for it. */
@FunctionalInterface
public interface LossAcceptor {
  /** Completes with the shards of the reachable replicas that waited. */
  CompletableFuture<List<Integer>> acceptDataLoss();
}
