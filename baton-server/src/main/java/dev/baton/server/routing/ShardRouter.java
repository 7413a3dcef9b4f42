package dev.baton.server.routing;

import dev.baton.core.port.CommandRouter;
import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Reaches every shard from this server. Failures are reported as result codes. */
public interface ShardRouter extends CommandRouter {
  /** Does not block. Calls {@code callback} exactly once, on any thread. */
  void submitQuery(int shard, Query query, Consumer<QueryResult> callback);

  /**
   * As the other method, but may refuse the query once {@code isAbandoned} shows, on any thread,
   * that nobody awaits its result.
   */
  default void submitQuery(
      int shard, Query query, BooleanSupplier isAbandoned, Consumer<QueryResult> callback) {
    submitQuery(shard, query, callback);
  }
}
