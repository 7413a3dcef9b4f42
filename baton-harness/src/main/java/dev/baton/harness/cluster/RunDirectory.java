package dev.baton.harness.cluster;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.MoreFiles;
import dev.baton.harness.system.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The files of one run: configuration, logs, records and the hosts' disks. */
public record RunDirectory(Path root, boolean isTemporary) {
  private static final long MIN_FREE_BYTES = 64 << 20;

  /** Uses {@code requestedRoot}, which must be new or empty, or else a temporary directory. */
  public static RunDirectory createDirectory(@Nullable Path requestedRoot) throws IOException {
    if (requestedRoot == null) {
      return new RunDirectory(Files.createTempDirectory("baton-").toAbsolutePath(), true);
    }
    Path root = Files.createDirectories(requestedRoot.toAbsolutePath());
    checkArgument(
        MoreFiles.listFiles(root).isEmpty(), "The output directory %s is not empty", root);
    return new RunDirectory(root, false);
  }

  public Path getLogDirectory() {
    return root.resolve("logs");
  }

  public Path getRecordDirectory() {
    return root.resolve("records");
  }

  Path getHostsDirectory() {
    return root.resolve("hosts");
  }

  /** Throws if the disk is too full for the records. */
  public void checkFreeSpace() {
    long freeBytes = root.toFile().getUsableSpace();
    checkState(
        freeBytes >= MIN_FREE_BYTES,
        "The disk of %s is full: freeBytes=%s, expected at least %s",
        root,
        freeBytes,
        MIN_FREE_BYTES);
  }

  public void deleteIfTemporary() throws IOException {
    if (isTemporary) {
      Directories.deleteDirectory(root);
    }
  }
}
