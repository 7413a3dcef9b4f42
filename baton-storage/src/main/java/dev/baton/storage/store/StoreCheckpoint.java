package dev.baton.storage.store;

import static java.util.Objects.requireNonNull;

import dev.baton.storage.file.FileOperations;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Hard links to the files of a store at one moment. A copy of them opens as a store. While this is
 * open, the store frees and erases no history. It is thread-safe.
 */
public final class StoreCheckpoint implements Closeable {
  /** RocksDB selects among its own files, and the temporary ones belong to no state. */
  private static final Pattern UNLINKED_NAME =
      Pattern.compile(
          ".*\\.(sst|blob|log|dbtmp|tmp)|(MANIFEST|OPTIONS)-.*|CURRENT|IDENTITY|LOCK|LOG.*");

  /**
   * Two files of one store have the same contents if they are equal.
   *
   * @param name the path relative to the store's directory
   */
  public record StoreFile(String name, long sizeBytes, Instant modificationTime) {}

  private final Path directory;

  /** Keeps the store from overwriting a linked file. */
  private final StoreView view;

  private final List<StoreFile> files = new ArrayList<>();

  StoreCheckpoint(Path directory, StoreView view) {
    this.directory = directory;
    this.view = view;
  }

  /** Must follow the database's checkpoint, so that the files hold every chunk that it lists. */
  void linkRemainingFiles(Path storeDirectory) throws IOException {
    linkFiles(storeDirectory, directory);
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.filter(Files::isRegularFile).sorted().toList()) {
        BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
        files.add(
            new StoreFile(
                directory.relativize(path).toString(),
                attributes.size(),
                attributes.lastModifiedTime().toInstant()));
      }
    }
  }

  public List<StoreFile> listFiles() {
    return List.copyOf(files);
  }

  /** Throws {@link IllegalStateException} if the store has been closed meanwhile. */
  public void checkOpen() {
    var _ = view.getAppliedIndex();
  }

  /** Returns {@code maxBytes} from {@code offset} on, or the remainder of the file. */
  public byte[] readBytes(StoreFile file, long offset, int maxBytes) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(Math.clamp(file.sizeBytes() - offset, 0, maxBytes));
    try (FileChannel channel = FileChannel.open(directory.resolve(file.name()))) {
      FileOperations.readFully(channel, offset, bytes);
    }
    // A store that is opened again can truncate or overwrite its files.
    checkOpen();
    return bytes.array();
  }

  @Override
  public void close() throws IOException {
    view.close();
    FileOperations.deleteDirectory(directory);
  }

  private static void linkFiles(Path source, Path target) throws IOException {
    Files.createDirectories(target);
    try (Stream<Path> paths = Files.list(source)) {
      for (Path path : paths.toList()) {
        String name = requireNonNull(path.getFileName()).toString();
        try {
          if (Files.isDirectory(path)) {
            linkFiles(path, target.resolve(name));
          } else if (!UNLINKED_NAME.matcher(name).matches()) {
            Files.createLink(target.resolve(name), path);
          }
        } catch (NoSuchFileException _) {
          // All its contents had been deleted before the view was opened.
        }
      }
    }
  }
}
