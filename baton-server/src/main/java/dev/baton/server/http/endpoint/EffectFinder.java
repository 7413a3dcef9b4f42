package dev.baton.server.http.endpoint;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import dev.baton.protocol.EffectKeys;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.FindEffects;
import dev.baton.protocol.Query;
import dev.baton.protocol.TaskHash;
import dev.baton.server.http.exchange.ApiException;
import dev.baton.server.http.exchange.ErrorCode;
import io.vertx.core.Future;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Looks up the effect keys of one request, with one query for each shard. */
final class EffectFinder {
  private final ShardClient shards;
  private final boolean includesContentType;
  private final Map<Integer, Future<Map<String, EffectSummary>>> repliesByShard = new HashMap<>();

  EffectFinder(ShardClient shards, List<String> effectKeys) {
    this(shards, effectKeys, /* includesContentType= */ false);
  }

  EffectFinder(ShardClient shards, List<String> effectKeys, boolean includesContentType) {
    this.includesContentType = includesContentType;
    this.shards = shards;
    ListMultimap<Integer, String> keysByShard = ArrayListMultimap.create();
    effectKeys.stream()
        .filter(EffectKeys::isWellFormed)
        .forEach(key -> keysByShard.put(getShard(key), key));
    keysByShard
        .asMap()
        .forEach((shard, keys) -> repliesByShard.put(shard, queryShard(shard, keys)));
  }

  /** {@code effectKey} must be one of the constructor's keys. */
  Future<EffectSummary> getEffect(String effectKey) {
    if (!EffectKeys.isWellFormed(effectKey)) {
      return Future.failedFuture(
          new ApiException(
              ErrorCode.EFFECT_NOT_FOUND,
              "effect_key=%s is not 20 lower-case base32 characters".formatted(effectKey)));
    }
    return requireNonNull(repliesByShard.get(getShard(effectKey)))
        .map(
            effectsByKey -> {
              EffectSummary effect = effectsByKey.get(effectKey);
              if (effect == null) {
                throw new ApiException(
                    ErrorCode.EFFECT_NOT_FOUND,
                    "There is no effect with effect_key=%s, or its task's retention has passed"
                        .formatted(effectKey));
              }
              return effect;
            });
  }

  private Future<Map<String, EffectSummary>> queryShard(int shard, Collection<String> keys) {
    var query =
        Query.newBuilder()
            .setFindEffects(
                FindEffects.newBuilder()
                    .addAllEffectKeys(keys)
                    .setIncludeRequestContentType(includesContentType));
    return shards
        .submitQuery(shard, query)
        .map(
            result ->
                Maps.uniqueIndex(
                    result.getEffects().getEffectsList(), EffectSummary::getEffectKey));
  }

  private int getShard(String effectKey) {
    return TaskHash.getShard(EffectKeys.getSlot(effectKey), shards.getShardCount());
  }
}
