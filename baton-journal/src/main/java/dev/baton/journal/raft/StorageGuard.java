package dev.baton.journal.raft;

import java.io.IOException;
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
  private volatile boolean failed;

  StorageGuard(Consumer<Throwable> failureHandler) {
    this.failureHandler = failureHandler;
  }

  /** Returns whether {@code operation} ran and succeeded. */
  boolean runOperation(Operation operation) {
    if (failed) {
      return false;
    }
    try {
      operation.run();
      return true;
    } catch (IOException | RuntimeException e) {
      reportFailure(e);
      return false;
    }
  }

  void reportFailure(Exception failure) {
    failed = true;
    failureHandler.accept(failure);
  }
}
