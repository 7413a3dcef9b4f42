package dev.baton.storage.store;

import static java.util.Objects.requireNonNull;

import dev.baton.storage.file.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Opens one shard's store, and deletes a corrupt one. One thread opens and closes it. */
public final class StoreDirectory {
  private final Path stateDirectory;
  private final StoreResources resources;
  private final Consumer<Throwable> failureHandler;
  private volatile @Nullable RocksStateStore store;
  private volatile boolean failed;
  private volatile boolean corrupt;

  public StoreDirectory(
      Path shardDirectory, StoreResources resources, Consumer<Throwable> failureHandler) {
    this.stateDirectory = shardDirectory.resolve("state");
    this.resources = resources;
    this.failureHandler = failureHandler;
  }

  /** Returns the open store. Any thread may call this. */
  public RocksStateStore getStore() {
    RocksStateStore openStore = store;
    if (openStore == null) {
      throw new IllegalStateException(
          "The state store in %s is not open".formatted(stateDirectory));
    }
    return openStore;
  }

  /** Runs {@code action} unless the store is closed or has failed. Any thread may call this. */
  public void runIfOpen(Consumer<RocksStateStore> action) {
    RocksStateStore openStore = store;
    if (openStore != null && !failed) {
      try {
        action.accept(openStore);
      } catch (StoreException _) {
        // The failure handler has received it.
      } catch (IllegalStateException e) {
        if (openStore.equals(store)) {
          throw e;
        }
      }
    }
  }

  /**
   * Returns whether the store is open, holds the history of every finished task, and knows of no
   * damaged one.
   */
  public boolean hasCompleteHistory() {
    RocksStateStore openStore = store;
    return openStore != null
        && !failed
        && openStore.getBackfillCursor() == null
        && !openStore.hasKnownDamage();
  }

  /** Opens the store unless it is open and healthy. A corrupt one is replaced by an empty one. */
  public void openStore() throws IOException {
    if (failed) {
      closeStore();
      if (corrupt) {
        FileOperations.deleteDirectory(stateDirectory);
      }
      corrupt = false;
      failed = false;
    }
    if (store == null) {
      FileOperations.createDirectory(stateDirectory);
      store = new RocksStateStore(stateDirectory, resources, this::recordFailure);
    }
  }

  /**
   * Replaces the store by an empty one, and returns the directory to which its files have moved.
   * They replace those of an earlier call.
   */
  public Path setStoreAside() throws IOException {
    getStore().flush();
    closeStore();
    Path divergedDirectory = stateDirectory.resolveSibling("diverged");
    FileOperations.deleteDirectory(divergedDirectory);
    Files.move(stateDirectory, divergedDirectory, StandardCopyOption.ATOMIC_MOVE);
    FileOperations.syncDirectory(requireNonNull(stateDirectory.getParent()));
    openStore();
    return divergedDirectory;
  }

  public void closeStore() {
    RocksStateStore openStore = store;
    store = null;
    if (openStore != null) {
      openStore.close();
    }
  }

  private void recordFailure(StoreException failure) {
    if (failure.isCorruption()) {
      corrupt = true;
    }
    failed = true;
    failureHandler.accept(failure);
  }
}
