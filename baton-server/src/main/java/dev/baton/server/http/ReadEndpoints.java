package dev.baton.server.http;

import dev.baton.server.http.endpoint.EffectEndpoints;
import dev.baton.server.http.endpoint.ProviderEndpoints;
import dev.baton.server.http.endpoint.ScheduleQueryEndpoints;
import dev.baton.server.http.endpoint.ShardClient;
import dev.baton.server.http.endpoint.TaskQueryEndpoints;
import dev.baton.server.http.endpoint.TaskWaits;
import java.util.Set;
import java.util.function.Supplier;

/** The endpoints that read from the shards. Each instance has its own cache of statuses. */
record ReadEndpoints(
    TaskQueryEndpoints tasks,
    EffectEndpoints effects,
    ProviderEndpoints providers,
    ScheduleQueryEndpoints schedules) {
  static ReadEndpoints createEndpoints(
      ShardClient shards, TaskWaits waits, Supplier<Set<String>> providerNames) {
    var providers = new ProviderEndpoints(shards, providerNames);
    return new ReadEndpoints(
        new TaskQueryEndpoints(shards, waits),
        new EffectEndpoints(shards, providers),
        providers,
        new ScheduleQueryEndpoints(shards));
  }
}
