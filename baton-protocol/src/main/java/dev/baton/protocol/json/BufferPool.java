package dev.baton.protocol.json;

import com.fasterxml.jackson.core.util.BufferRecycler;
import com.fasterxml.jackson.core.util.RecyclerPool;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * A bounded pool of Jackson's buffers that takes one atomic operation for each acquisition and
 * release. Jackson's default pool is thread-local, which would retain buffers for every virtual
 * thread. Its shared pools take a lock, or allocate a node and hand out the least recently used
 * buffers.
 */
final class BufferPool implements RecyclerPool<BufferRecycler> {
  private static final long serialVersionUID = 1;

  static final int CAPACITY = 64;

  private final AtomicReferenceArray<@Nullable BufferRecycler> slots =
      new AtomicReferenceArray<>(CAPACITY);

  @Override
  public BufferRecycler acquirePooled() {
    for (int index = 0; index < CAPACITY; index++) {
      BufferRecycler recycler = slots.get(index);
      if (recycler != null && slots.compareAndSet(index, recycler, null)) {
        return recycler;
      }
    }
    return new BufferRecycler();
  }

  /** Drops {@code recycler} if the pool is full. */
  @Override
  public void releasePooled(BufferRecycler recycler) {
    for (int index = 0; index < CAPACITY; index++) {
      if (slots.get(index) == null && slots.compareAndSet(index, null, recycler)) {
        return;
      }
    }
  }
}
