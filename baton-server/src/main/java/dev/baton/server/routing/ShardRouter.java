package dev.baton.server.routing;

import dev.baton.core.port.CommandRouter;
import dev.baton.protocol.Query;
import dev.baton.protocol.QueryResult;
import java.util.function.Consumer;

/** Reaches every shard from this server. Failures are reported as result codes. */
public interface ShardRouter extends CommandRouter {
  /** Does not block. Calls {@code callback} exactly once, on any thread. */
  void submitQuery(int shard, Query query, Consumer<QueryResult> callback);
}
