package dev.baton.core.leader;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import dev.baton.core.state.HistoryReader;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.ShardState;
import dev.baton.protocol.InputBodies;
import dev.baton.protocol.Limits;
import dev.baton.protocol.ProviderRequest;

/** Reads the requests of calls that are sent after the entry that scheduled them. */
final class RequestLoader {
  private static final long MAX_CACHE_BYTES = 4L * Limits.MAX_PAYLOAD_BYTES;
  private static final int CACHE_ENTRY_OVERHEAD_BYTES = 1 << 10;

  /** The parallel calls of a plan would otherwise each read its input on the shard's thread. */
  private final Cache<Long, ByteString> inputsByInstance =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .softValues()
          .maximumWeight(MAX_CACHE_BYTES)
          .<Long, ByteString>weigher((instance, input) -> CACHE_ENTRY_OVERHEAD_BYTES + input.size())
          .build();

  private final ShardState state;

  RequestLoader(ShardState state) {
    this.state = state;
  }

  ProviderRequest readRequest(OpenStep step) {
    var history = new HistoryReader(state, step.getTask());
    long instance = step.getTask().getInstance();
    return InputBodies.restoreBodyAsCopy(
            history.readDefinition(step),
            () -> inputsByInstance.asMap().computeIfAbsent(instance, key -> history.readInput()))
        .getRequest();
  }
}
