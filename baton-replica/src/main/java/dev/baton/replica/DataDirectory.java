package dev.baton.replica;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Longs;
import dev.baton.storage.file.FileOperations;
import dev.baton.storage.log.FileSegmentStore;
import dev.baton.storage.log.LogBounds;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The layout of a data directory, with the exclusive right to use it. */
final class DataDirectory implements Closeable {
  private static final Logger logger = LoggerFactory.getLogger(DataDirectory.class);
  static final int FORMAT_VERSION = 7;
  private static final String FORMAT_VERSION_KEY = "format_version";
  private static final String FORMAT_VERSION_WITHOUT_BOUNDS = "4";

  /** Each store migrates its own contents in the background. */
  private static final Set<String> MIGRATED_FORMAT_VERSIONS =
      Set.of(FORMAT_VERSION_WITHOUT_BOUNDS, "5", "6");

  private static final String IDENTITY_FILE_NAME = "identity.properties";
  private static final String CONFIRMATION_FILE_NAME = "disk-confirmed";
  private static final String FOUNDER_FILE_NAME = "founder-id";
  private static final String LOG_DIRECTORY_NAME = "log";
  static final String LOCK_FILE_NAME = "lock";
  static final String RESTORE_FILE_NAME = "restore-incomplete";

  private final Path root;
  private final FileChannel lockChannel;
  private volatile long founderId;

  private DataDirectory(Path root, FileChannel lockChannel) {
    this.root = root;
    this.lockChannel = lockChannel;
  }

  /** Creates or locks the directory. One that does not match {@code options} is left unchanged. */
  static DataDirectory open(JournalOptions options) throws IOException {
    Path root = options.dataDirectory();
    if (Files.exists(root.resolve(RESTORE_FILE_NAME))) {
      throw new IOException(
          "The restore into the data directory %s has not finished. Run `baton cluster restore` again."
              .formatted(root));
    }
    Map<String, String> identity =
        buildIdentity(options.clusterName(), options.nodeName(), options.shardCount());
    Path identityFile = root.resolve(IDENTITY_FILE_NAME);
    if (Files.exists(identityFile)) {
      verifyProperties(identityFile, identity);
    } else if (Files.exists(root.resolve(LOG_DIRECTORY_NAME))) {
      throw new IOException(
          "The data directory %s has a log but no %s. Use an empty directory."
              .formatted(root, IDENTITY_FILE_NAME));
    }
    DataDirectory directory = lockDirectory(root);
    try {
      directory.loadFounderId(/* isNewDirectory= */ Files.notExists(identityFile));
      directory.createOrVerifyProperties(identityFile, identity);
      return directory;
    } catch (IOException e) {
      directory.close();
      throw e;
    }
  }

  /** Creates {@code root} if it is absent, and reads nothing in it. */
  static DataDirectory lockDirectory(Path root) throws IOException {
    FileOperations.createDirectory(root);
    FileChannel channel =
        FileChannel.open(
            root.resolve(LOCK_FILE_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      FileOperations.lockFile(
          channel, "The data directory %s is in use by another server".formatted(root));
      return new DataDirectory(root, channel);
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  Path getCheckpointDirectory() {
    return root.resolve("checkpoints");
  }

  Path getGenerationFile() {
    return root.resolve("generations");
  }

  Path getLogDirectory() {
    return root.resolve(LOG_DIRECTORY_NAME);
  }

  Path getShardDirectory(int shard) {
    return root.resolve("shards").resolve(Integer.toString(shard));
  }

  /**
   * Returns whether the operator's confirmation of the disk counts. It does not if the previous
   * start had it too, as with an option left in a service file.
   */
  boolean verifyConfirmation(boolean diskConfirmedCurrent) {
    if (diskConfirmedCurrent && Files.exists(root.resolve(CONFIRMATION_FILE_NAME))) {
      logger.warn(
          "Ignoring --confirm-disk-current, because the previous start had it too. It counts again after a start without it.");
      return false;
    }
    return diskConfirmedCurrent;
  }

  /** Records whether this start has the confirmation. Must precede the start of any replica. */
  void recordConfirmation(boolean diskConfirmedCurrent) throws IOException {
    Path file = root.resolve(CONFIRMATION_FILE_NAME);
    if (diskConfirmedCurrent == Files.exists(file)) {
      return;
    }
    if (diskConfirmedCurrent) {
      Files.createFile(file);
    } else {
      Files.delete(file);
    }
    FileOperations.syncDirectory(root);
  }

  /** See {@link Journal#getFounderId}. */
  long getFounderId() {
    return founderId;
  }

  void writeFounderId(long id) throws IOException {
    Files.write(
        root.resolve(FOUNDER_FILE_NAME),
        Longs.toByteArray(id),
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.SYNC);
  }

  void deleteFounderId() throws IOException {
    Files.deleteIfExists(root.resolve(FOUNDER_FILE_NAME));
    FileOperations.syncDirectory(root);
    founderId = 0;
  }

  private void loadFounderId(boolean isNewDirectory) throws IOException {
    Path file = root.resolve(FOUNDER_FILE_NAME);
    if (isNewDirectory) {
      writeFounderId(new SecureRandom().nextLong() | 1);
    }
    byte[] content = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
    founderId = content.length == Long.BYTES ? Longs.fromByteArray(content) : 0;
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
  }

  void writeIdentity(String clusterName, String nodeName, int shardCount) throws IOException {
    createOrVerifyProperties(
        root.resolve(IDENTITY_FILE_NAME), buildIdentity(clusterName, nodeName, shardCount));
  }

  private static Map<String, String> buildIdentity(
      String clusterName, String nodeName, int shardCount) {
    return ImmutableMap.of(
        FORMAT_VERSION_KEY,
        Integer.toString(FORMAT_VERSION),
        "cluster_name",
        clusterName,
        "node_name",
        nodeName,
        "shard_count",
        Integer.toString(shardCount));
  }

  private void createOrVerifyProperties(Path file, Map<String, String> expected)
      throws IOException {
    if (Files.exists(file)) {
      verifyProperties(file, expected);
      String formatVersion = readProperties(file).getProperty(FORMAT_VERSION_KEY);
      if (!MIGRATED_FORMAT_VERSIONS.contains(formatVersion)) {
        return;
      }
      if (FORMAT_VERSION_WITHOUT_BOUNDS.equals(formatVersion)) {
        try (var store = new FileSegmentStore(getLogDirectory())) {
          LogBounds.writeEmptyBounds(store);
        }
      }
    }
    var properties = new Properties();
    expected.forEach(properties::setProperty);
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    try (var writer =
        Files.newBufferedWriter(
            temporaryFile,
            StandardOpenOption.CREATE,
            StandardOpenOption.TRUNCATE_EXISTING,
            StandardOpenOption.SYNC)) {
      properties.store(writer, "Written by Baton. Do not edit.");
    }
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    FileOperations.syncDirectory(requireNonNull(file.toAbsolutePath().getParent()));
  }

  private static Properties readProperties(Path file) throws IOException {
    var properties = new Properties();
    try (var reader = Files.newBufferedReader(file)) {
      properties.load(reader);
    } catch (IOException | IllegalArgumentException e) {
      throw new IOException("Cannot read %s: %s".formatted(file, e), e);
    }
    return properties;
  }

  private static void verifyProperties(Path file, Map<String, String> expected) throws IOException {
    Properties properties = readProperties(file);
    if (MIGRATED_FORMAT_VERSIONS.contains(properties.getProperty(FORMAT_VERSION_KEY, ""))) {
      properties.setProperty(FORMAT_VERSION_KEY, Integer.toString(FORMAT_VERSION));
    }
    for (Map.Entry<String, String> entry : expected.entrySet()) {
      String actual = properties.getProperty(entry.getKey());
      if (!entry.getValue().equals(actual)) {
        throw new IOException(
            "%s has %s=%s, expected %s. Use the release and configuration that wrote this data directory, or another directory."
                .formatted(file, entry.getKey(), actual, entry.getValue()));
      }
    }
  }
}
