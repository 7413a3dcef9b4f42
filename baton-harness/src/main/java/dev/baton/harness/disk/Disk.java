package dev.baton.harness.disk;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import dev.baton.harness.system.Directories;
import dev.baton.harness.system.HelperProcess;
import dev.baton.harness.system.Libc;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One host's disk, which holds its server's data directory. */
public final class Disk implements AutoCloseable {
  public static final Path FUSE_DEVICE = Path.of("/dev/fuse");

  /** What backs a disk. Every kind but PLAIN needs a sandbox. */
  public enum Kind {
    /** A directory of the machine's own file system. */
    PLAIN,
    /** As PLAIN, but its syncs can be delayed. */
    THROTTLED,
    /** A file system that can lose its unsynced writes. */
    VOLATILE,
    /** A tmpfs that is small enough to fill. */
    LIMITED
  }

  private static final String LIMITED_SIZE = "1g";

  private final Kind kind;
  private final Path mountDirectory;
  private final Path imageDirectory;
  private final Path fillerFile;
  private @Nullable HelperProcess volatileDisk;
  private @Nullable SyncThrottle throttle;

  public Disk(Kind kind, Path hostDirectory) throws IOException {
    this.kind = kind;
    mountDirectory = Files.createDirectories(hostDirectory.resolve("disk"));
    imageDirectory = hostDirectory.resolve("image");
    fillerFile = mountDirectory.resolve("filler");
    switch (kind) {
      case PLAIN -> {}
      case THROTTLED -> throttle = new SyncThrottle();
      case LIMITED -> Libc.mount("tmpfs", mountDirectory, "size=" + LIMITED_SIZE);
      case VOLATILE ->
          volatileDisk =
              new HelperProcess(
                  VolatileDiskMain.class,
                  List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Xms1g", "-Xmn16m"),
                  List.of(mountDirectory.toString()));
    }
  }

  public Path getDataDirectory() {
    return mountDirectory.resolve("data");
  }

  /** Starts the process that uses the disk. */
  public Process startProcess(ProcessBuilder builder) throws IOException {
    return throttle == null ? builder.start() : throttle.startProcess(builder);
  }

  public SyncThrottle getThrottle() {
    checkState(throttle != null, "Cannot throttle a disk of kind=%s", kind);
    return throttle;
  }

  /** Returns the size of the data directory, counting hard links once. */
  public long measureUsedBytes() {
    var sizesByFile = new HashMap<Object, Long>();
    for (File file : listFiles().toList()) {
      try {
        var attributes = Files.readAttributes(file.toPath(), BasicFileAttributes.class);
        sizesByFile.put(attributes.fileKey(), attributes.size());
      } catch (IOException _) {
        // The server has deleted the file since it was listed.
      }
    }
    return sizesByFile.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Returns how many pages and directories lost changes. No process may be using the disk. */
  public int discardUnsyncedWrites() {
    return Integer.parseInt(
        requireNonNull(volatileDisk).sendRequests(List.of("discard")).getFirst());
  }

  /** Links RocksDB's table files, which never change, so both must be on one file system. */
  public void copyInitialData(Path sourceDirectory) throws IOException {
    for (Path source : MoreFiles.fileTraverser().depthFirstPreOrder(sourceDirectory)) {
      Path target = getDataDirectory().resolve(sourceDirectory.relativize(source));
      if (MoreFiles.getFileExtension(source).equals("sst")) {
        Files.createLink(target, source);
      } else {
        Files.copy(source, target);
      }
    }
  }

  public void eraseData() throws IOException {
    Directories.deleteDirectory(getDataDirectory());
  }

  /** Copies the data directory, whose server must be stopped or paused. */
  public void saveImage() throws IOException {
    Directories.copyDirectory(getDataDirectory(), imageDirectory);
  }

  public void restoreImage() throws IOException {
    checkState(Files.exists(imageDirectory), "An old disk needs an earlier copy_disk fault");
    Directories.copyDirectory(imageDirectory, getDataDirectory());
    for (File file : listFiles().toList()) {
      syncFile(file.toPath());
    }
  }

  /** Inverts one byte in the middle of the largest data file whose relative path matches. */
  public void flipByte(String glob) throws IOException {
    PathMatcher matcher = mountDirectory.getFileSystem().getPathMatcher("glob:" + glob);
    Path file =
        listFiles()
            .filter(candidate -> matcher.matches(getDataDirectory().relativize(candidate.toPath())))
            .max(comparingLong(File::length))
            .orElseThrow(() -> new IOException("No data file matches " + glob))
            .toPath();
    byte[] content = Files.readAllBytes(file);
    // Trailing zeros may be preallocated space, where damage would have no effect.
    int usedBytes = content.length;
    while (usedBytes > 0 && content[usedBytes - 1] == 0) {
      usedBytes--;
    }
    checkState(usedBytes > 0, "%s holds no data to damage", file);
    content[usedBytes / 2] = (byte) ~content[usedBytes / 2];
    Files.write(file, content);
    syncFile(file);
  }

  /** A later power loss would otherwise undo the injected change. */
  private static void syncFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.force(true);
    }
  }

  /** Takes up space until at most {@code freeBytes} are left. */
  public void fillSpace(long freeBytes) throws IOException {
    checkState(kind == Kind.LIMITED, "Cannot fill a disk of kind=%s", kind);
    File mount = mountDirectory.toFile();
    byte[] block = new byte[1 << 20];
    try (OutputStream output = Files.newOutputStream(fillerFile)) {
      while (mount.getUsableSpace() > freeBytes) {
        output.write(block);
      }
    } catch (IOException failure) {
      if (mount.getUsableSpace() > freeBytes + block.length) {
        throw failure;
      }
    }
  }

  public void freeSpace() throws IOException {
    Files.delete(fillerFile);
  }

  @Override
  public void close() {
    if (volatileDisk != null) {
      volatileDisk.close();
    }
    if (throttle != null) {
      throttle.close();
    }
    if (kind == Kind.VOLATILE || kind == Kind.LIMITED) {
      Libc.unmount(mountDirectory);
    }
  }

  /** Unlike {@link Files#walk}, this tolerates files that are deleted meanwhile. */
  private Stream<File> listFiles() {
    return Streams.stream(
            com.google.common.io.Files.fileTraverser().breadthFirst(getDataDirectory().toFile()))
        .filter(File::isFile);
  }
}
