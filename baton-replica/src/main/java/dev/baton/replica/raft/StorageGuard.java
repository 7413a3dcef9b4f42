package dev.baton.replica.raft;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;

/**
 * Stops a Raft node at its first storage failure, and fails every later operation. The library
 * continues after a failed term write, and must not acknowledge anything in that term.
 */
final class StorageGuard {
  @FunctionalInterface
  interface Operation {
    void run() throws IOException;
  }

  private final Consumer<Throwable> failureHandler;
  private final Executor blockingExecutor;
  private final ReadWriteLock closeLock = new ReentrantReadWriteLock();
  private volatile boolean closed;

  StorageGuard(Consumer<Throwable> failureHandler, Executor blockingExecutor) {
    this.blockingExecutor = blockingExecutor;
    this.failureHandler = failureHandler;
  }

  /** Returns whether {@code operation} ran and succeeded. */
  boolean runOperation(Operation operation) {
    closeLock.readLock().lock();
    try {
      if (closed) {
        return false;
      }
      operation.run();
      return true;
    } catch (IOException | RuntimeException e) {
      closed = true;
      failureHandler.accept(e);
      return false;
    } finally {
      closeLock.readLock().unlock();
    }
  }

  /**
   * Like {@link #runOperation}, for an operation that waits in file I/O or native code. On one of
   * the library's virtual threads it would block the carrier thread, and so the replication of
   * every shard.
   */
  boolean runOnPlatformThread(Operation operation) {
    return CompletableFuture.supplyAsync(() -> runOperation(operation), blockingExecutor).join();
  }

  /**
   * Waits for running operations. The library's shutdown does not wait for a vote in progress,
   * which must not overwrite the state of the next node.
   */
  void close() {
    closeLock.writeLock().lock();
    try {
      closed = true;
    } finally {
      closeLock.writeLock().unlock();
    }
  }
}
