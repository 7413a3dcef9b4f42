package dev.baton.journal.store;

import static com.google.common.base.Preconditions.checkState;

import dev.baton.journal.file.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One shard's directory: opens its store, sets a corrupt one aside, and replaces it with a
 * download. One thread calls the methods that change it.
 */
public final class StoreDirectory {
  private final Path shardDirectory;
  private final Path stateDirectory;
  private final Path downloadDirectory;
  private final Path discardedDirectory;
  private final StoreResources resources;
  private final Consumer<Throwable> failureHandler;
  private volatile @Nullable RocksStateStore store;
  private volatile boolean failed;
  private volatile boolean corrupt;

  public StoreDirectory(
      Path shardDirectory, StoreResources resources, Consumer<Throwable> failureHandler) {
    this.shardDirectory = shardDirectory;
    this.stateDirectory = shardDirectory.resolve("state");
    this.downloadDirectory = shardDirectory.resolve("download");
    this.discardedDirectory = shardDirectory.resolve("discarded");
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

  /** Opens the store unless it is open and healthy. A corrupt one is replaced by an empty one. */
  public void openStore() throws IOException {
    if (failed) {
      closeStore();
      if (corrupt) {
        discardState();
      }
      corrupt = false;
      failed = false;
    }
    if (store == null) {
      FileOperations.createDirectory(stateDirectory);
      store = new RocksStateStore(stateDirectory, resources, this::recordFailure);
    }
  }

  /** Returns an empty directory for the files that {@link #installDownload} installs. */
  public Path createDownloadDirectory() throws IOException {
    FileOperations.deleteDirectory(downloadDirectory);
    return Files.createDirectories(downloadDirectory);
  }

  /**
   * Verifies the downloaded files and makes them the store. A crash leaves the old store, the new
   * one or none; a missing store is detected by its applied index and downloaded again.
   */
  public void installDownload(long minAppliedIndex) throws IOException {
    FileOperations.syncDirectory(downloadDirectory);
    try (var downloadedStore = new RocksStateStore(downloadDirectory, resources, _ -> {})) {
      downloadedStore.verifyChecksums();
      long appliedIndex = downloadedStore.getAppliedIndex();
      checkState(
          appliedIndex >= minAppliedIndex,
          "The download has appliedIndex=%s, expected at least %s",
          appliedIndex,
          minAppliedIndex);
    }
    closeStore();
    discardState();
    Files.move(downloadDirectory, stateDirectory);
    FileOperations.syncDirectory(shardDirectory);
    openStore();
  }

  /**
   * Deletes partial downloads and replaced stores. Call it once the store is known to be complete.
   */
  public void deleteObsoleteFiles() throws IOException {
    FileOperations.deleteDirectory(downloadDirectory);
    FileOperations.deleteDirectory(discardedDirectory);
  }

  public void closeStore() {
    RocksStateStore openStore = store;
    store = null;
    if (openStore != null) {
      openStore.close();
    }
  }

  private void discardState() throws IOException {
    if (Files.exists(stateDirectory)) {
      FileOperations.deleteDirectory(discardedDirectory);
      Files.move(stateDirectory, discardedDirectory);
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
