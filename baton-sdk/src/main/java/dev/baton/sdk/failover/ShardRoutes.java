package dev.baton.sdk.failover;

import dev.baton.protocol.ShardHint;
import dev.baton.protocol.TaskHash;
import java.net.URI;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * Which of a client's servers hold the replicas in its nearest region, as their replies have told
 * it. A hint never adds a server. Thread-safe. See journal/client-routing.md.
 */
public final class ShardRoutes {
  /** The result of {@link #findServer} for a shard without a route. */
  public static final int UNKNOWN = -1;

  private final List<URI> serverUrls;

  /** By shard. It is replaced instead of changed. */
  private volatile int[] serverIndexes = {};

  public ShardRoutes(List<URI> serverUrls) {
    this.serverUrls = serverUrls;
  }

  /** Returns an index of the servers. {@code taskId} is called only once a hint has arrived. */
  public int findServer(Supplier<String> taskId) {
    int[] indexes = serverIndexes;
    return indexes.length == 0
        ? UNKNOWN
        : indexes[TaskHash.getShard(TaskHash.computeSlot(taskId.get()), indexes.length)];
  }

  /** {@code header} is a {@link ShardHint} from a server of the nearest region. */
  public synchronized void recordHint(String header) {
    ShardHint hint = ShardHint.parseHeader(header);
    if (hint == null) {
      return;
    }
    int[] indexes = Arrays.copyOf(serverIndexes, hint.shardCount());
    if (serverIndexes.length != hint.shardCount()) {
      Arrays.fill(indexes, UNKNOWN);
    }
    indexes[hint.shard()] =
        serverUrls.stream().map(URI::getRawAuthority).toList().indexOf(hint.address());
    serverIndexes = indexes;
  }

  /** Drops the routes to a server that has not answered. */
  public synchronized void removeServer(int serverIndex) {
    serverIndexes =
        Arrays.stream(serverIndexes).map(index -> index == serverIndex ? UNKNOWN : index).toArray();
  }
}
