package dev.baton.replica.catchup;

import static com.google.common.base.Preconditions.checkState;

import dev.baton.storage.store.RocksStateStore;
import dev.baton.storage.store.StoreView;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The views that one peer's copy keeps open: that of its checkpoint if this replica is the sender,
 * and then those that supply its archive. Methods are thread-safe.
 */
final class Export implements AutoCloseable {
  /** A view keeps deleted records in the store's files. */
  private static final Duration VIEW_LIFETIME = Duration.ofSeconds(20);

  private final RocksStateStore store;
  private @Nullable CheckpointReader checkpoint;
  private @Nullable StoreView currentView;

  /** Replaces {@link #currentView} once the peer has reached its index. */
  private @Nullable StoreView nextView;

  private long lastOpenNanos = System.nanoTime();
  private volatile long lastUseNanos = lastOpenNanos;
  private boolean isClosed;

  Export(RocksStateStore store) {
    this.store = store;
  }

  Export(RocksStateStore store, StoreView checkpointView) {
    this(store);
    checkpoint = new CheckpointReader(checkpointView);
    currentView = checkpointView;
  }

  Duration getIdleDuration() {
    return Duration.ofNanos(System.nanoTime() - lastUseNanos);
  }

  synchronized CheckpointReader getCheckpoint() {
    checkState(checkpoint != null, "The checkpoint has been read to its end");
    lastUseNanos = System.nanoTime();
    return checkpoint;
  }

  /** Returns a view whose index is at most {@code maxIndex}, or throws. */
  synchronized StoreView selectView(long maxIndex, Supplier<StoreView> viewOpener) {
    checkState(!isClosed, "The export is closed");
    lastUseNanos = System.nanoTime();
    checkpoint = null;
    if (nextView == null
        && (currentView == null || lastUseNanos - lastOpenNanos > VIEW_LIFETIME.toNanos())) {
      nextView = viewOpener.get();
      lastOpenNanos = lastUseNanos;
    }
    if (nextView != null && nextView.getAppliedIndex() <= maxIndex) {
      closeView(currentView);
      currentView = nextView;
      nextView = null;
    }
    checkState(currentView != null, "The store is ahead of maxIndex=%s", maxIndex);
    return currentView;
  }

  RocksStateStore getStore() {
    return store;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    closeView(currentView);
    closeView(nextView);
  }

  private static void closeView(@Nullable StoreView view) {
    if (view != null) {
      view.close();
    }
  }
}
