package dev.baton.storage.store;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.FlushJobInfo;
import org.rocksdb.RocksDB;

/**
 * Syncs the history files before each flush of the database, also one that RocksDB starts itself.
 */
final class FlushBarrier extends AbstractEventListener {
  private final Consumer<IOException> failureHandler;
  private volatile @Nullable HistoryAppender appender;

  FlushBarrier(Consumer<IOException> failureHandler) {
    super(EnabledEventCallback.ON_FLUSH_BEGIN);
    this.failureHandler = failureHandler;
  }

  void setAppender(HistoryAppender appender) {
    this.appender = appender;
  }

  // An atomic flush has selected its write buffers before this call.
  @Override
  public void onFlushBegin(RocksDB database, FlushJobInfo flush) {
    try {
      requireNonNull(appender).syncFiles();
    } catch (IOException e) {
      // A listener cannot fail the flush, but a database that shuts down does not commit it.
      database.cancelAllBackgroundWork(/* wait= */ false);
      failureHandler.accept(e);
    }
  }
}
