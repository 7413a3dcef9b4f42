package dev.baton.replica.raft;

import com.google.common.base.Suppliers;
import dev.baton.core.port.EventBatch;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.port.StateReader;
import dev.baton.core.port.StateStore;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a shard's writes, in order, on another thread than the shard's. Its reads see every write
 * that has been submitted. After a failed write, all later ones and the scans fail too.
 *
 * <p>At most one batch of events and one of mutations are pending. The shard's thread waits for the
 * previous one only if the disk is slower than apply. Any thread may read.
 */
final class BackgroundWriter implements StateReader {
  /**
   * All shards share the spare batches, because each needs a second one for about 0.5% of the time.
   */
  private static final Queue<EventBatch> idleBatches = new ArrayBlockingQueue<>(8);

  /** A quiet shard allocates its small batches, so that it takes no large one from a busy shard. */
  private static final int MIN_SHARED_BATCH_BYTES = 1 << 20;

  private final StateStore store;
  private final StateReader keyReader;
  private final Executor executor;

  /** Confined to the shard's thread. */
  private CompletableFuture<Void> lastOperation = CompletableFuture.completedFuture(null);

  private volatile CompletableFuture<Void> lastAppend = lastOperation;
  private volatile CompletableFuture<Void> lastWrite = lastOperation;

  /** The pending mutations of {@link Keyspace#INDEX}, which apply reads while they are written. */
  private volatile Supplier<Map<ByteBuffer, Mutation>> pendingIndexMutations = Map::of;

  /** {@code keyReader} serves {@link #get} and {@link #scan} from {@code store}. */
  BackgroundWriter(StateStore store, StateReader keyReader, Executor executor) {
    this.store = store;
    this.keyReader = keyReader;
    this.executor = executor;
  }

  /** See {@link StateStore#exchangeEvents}. */
  EventBatch submitEvents(EventBatch batch) {
    lastAppend.join();
    boolean isShared = batch.getCapacityBytes() >= MIN_SHARED_BATCH_BYTES;
    EventBatch idleBatch = isShared ? idleBatches.poll() : null;
    EventBatch nextBatch =
        idleBatch != null
            ? idleBatch
            : new EventBatch(isShared ? batch.getCapacityBytes() : batch.getSizeBytes());
    lastAppend =
        submitOperation(
            () -> {
              EventBatch emptyBatch = store.exchangeEvents(batch);
              if (isShared) {
                idleBatches.offer(emptyBatch);
              }
            });
    return nextBatch;
  }

  /** {@code write} must write {@code mutations} to the store. */
  void submitMutations(List<Mutation> mutations, Runnable write) {
    lastWrite.join();
    pendingIndexMutations = Suppliers.memoize(() -> indexMutations(mutations));
    lastWrite =
        submitOperation(
            () -> {
              write.run();
              pendingIndexMutations = Map::of;
            });
  }

  /** Completes once the store holds all that has been submitted. */
  CompletableFuture<Void> getCompletion() {
    return lastOperation;
  }

  @Override
  public byte @Nullable [] get(Keyspace keyspace, byte[] key) {
    if (keyspace != Keyspace.INDEX) {
      awaitWrites(keyspace);
      return keyReader.get(keyspace, key);
    }
    Mutation mutation = pendingIndexMutations.get().get(ByteBuffer.wrap(key));
    return mutation == null ? keyReader.get(keyspace, key) : mutation.value();
  }

  @Override
  public void scan(
      Keyspace keyspace, byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    awaitWrites(keyspace);
    keyReader.scan(keyspace, fromKey, toKey, visitor);
  }

  @Override
  public void scanEventKeys(byte[] fromKey, byte[] toKey, Predicate<byte[]> visitor) {
    awaitWrites(Keyspace.HISTORY);
    store.scanEventKeys(fromKey, toKey, visitor);
  }

  @Override
  public void scanOutlines(byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    awaitWrites(Keyspace.HISTORY);
    store.scanOutlines(fromKey, toKey, visitor);
  }

  private void awaitWrites(Keyspace keyspace) {
    lastWrite.join();
    if (keyspace == Keyspace.HISTORY) {
      lastAppend.join();
    }
  }

  private CompletableFuture<Void> submitOperation(Runnable operation) {
    lastOperation = lastOperation.thenRunAsync(operation, executor);
    return lastOperation;
  }

  /** Usually runs on the shard's thread. Buffers are comparable, so colliding keys stay fast. */
  private static Map<ByteBuffer, Mutation> indexMutations(List<Mutation> mutations) {
    Map<ByteBuffer, Mutation> mutationsByKey = new HashMap<>();
    for (Mutation mutation : mutations) {
      if (mutation.keyspace() == Keyspace.INDEX) {
        mutationsByKey.put(ByteBuffer.wrap(mutation.key()), mutation);
      }
    }
    return mutationsByKey;
  }
}
