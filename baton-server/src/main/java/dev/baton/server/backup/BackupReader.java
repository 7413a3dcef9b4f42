package dev.baton.server.backup;

import static com.fasterxml.jackson.databind.DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES;
import static com.fasterxml.jackson.databind.PropertyNamingStrategies.SNAKE_CASE;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.github.luben.zstd.ZstdInputStream;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import com.google.common.io.MoreFiles;
import dev.baton.protocol.json.JsonCodec;
import dev.baton.server.backup.BackupManifest.StoredFile;
import dev.baton.storage.file.FileOperations;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads a directory of backups, and never changes it. {@code manifests/NUMBER.json.zst} describes a
 * complete backup, and {@code files/SHARD/ID.zst} holds a file of any number of them.
 */
public record BackupReader(Path root) {
  static final ObjectMapper MAPPER =
      JsonCodec.ENVELOPE
          .createMapperBuilder()
          .propertyNamingStrategy(SNAKE_CASE)
          .enable(FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .build();
  private static final Pattern MANIFEST_NAME = Pattern.compile("(\\d{1,9})\\.json\\.zst");

  /**
   * Returns the numbers of the complete backups in ascending order, and throws if there is none.
   */
  public List<Integer> listNumbers() throws IOException {
    List<Integer> numbers = Files.exists(getManifestDirectory()) ? scanNumbers() : List.of();
    if (numbers.isEmpty()) {
      throw new IOException("The directory %s holds no complete backup.".formatted(root));
    }
    return numbers;
  }

  public BackupManifest readManifest(int number) throws IOException {
    Path path = getManifestPath(number);
    if (Files.notExists(path)) {
      throw new IOException(
          "The directory %s has no backup %d, only %s.".formatted(root, number, listNumbers()));
    }
    try (InputStream stored = Files.newInputStream(path);
        var input = new ZstdInputStream(stored)) {
      BackupManifest manifest = MAPPER.readValue(input.readAllBytes(), BackupManifest.class);
      if (manifest.number() != number) {
        throw new IOException("It describes backup " + manifest.number());
      }
      return manifest;
    } catch (AccessDeniedException e) {
      throw e;
    } catch (IOException e) {
      throw new IOException("The manifest %s is damaged. %s".formatted(path, e.getMessage()), e);
    }
  }

  /** Throws if a file of {@code manifest} is absent or has another size. It reads none of them. */
  public void checkCompleteness(BackupManifest manifest) throws IOException {
    for (int shard = 0; shard < manifest.shards().size(); shard++) {
      for (StoredFile file : manifest.shards().get(shard).files()) {
        Path path = getFilePath(shard, file.id());
        if (Files.notExists(path)) {
          throw new IOException(
              "Backup %d is incomplete: %s is missing.".formatted(manifest.number(), path));
        }
        if (Files.size(path) != file.storedBytes()) {
          throw describeDamage(
              path, "It has %d bytes, expected %d".formatted(Files.size(path), file.storedBytes()));
        }
      }
    }
  }

  /** Durably writes the files of {@code shard} into {@code directory}, and checks their digests. */
  void extractStore(BackupManifest manifest, int shard, Path directory) throws IOException {
    for (StoredFile file : manifest.shards().get(shard).files()) {
      Path target = directory.resolve(file.name());
      Path parent = requireNonNull(target.getParent());
      FileOperations.createDirectory(parent);
      try (FileChannel channel =
          FileChannel.open(target, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
        Path path = getFilePath(shard, file.id());
        StoredFile actual =
            readFile(path, file.id(), file.name(), Channels.newOutputStream(channel));
        if (!actual.equals(file)) {
          throw describeDamage(path, "Its digest differs from that in the manifest");
        }
        channel.force(true);
      }
      FileOperations.syncDirectory(parent);
    }
  }

  /** Decompresses {@code path} into {@code output}, and describes what it has read. */
  static StoredFile readFile(Path path, String id, String name, OutputStream output)
      throws IOException {
    try (InputStream stored = Files.newInputStream(path);
        var input = new HashingInputStream(Hashing.sha256(), new ZstdInputStream(stored))) {
      byte[] buffer = new byte[256 << 10];
      long sizeBytes = 0;
      for (int count; (count = readBuffer(path, input, buffer)) > 0; sizeBytes += count) {
        output.write(buffer, 0, count);
      }
      return new StoredFile(id, name, sizeBytes, Files.size(path), input.hash().toString());
    }
  }

  List<Integer> scanNumbers() throws IOException {
    return MoreFiles.listFiles(getManifestDirectory()).stream()
        .map(path -> MANIFEST_NAME.matcher(String.valueOf(path.getFileName())))
        .filter(Matcher::matches)
        .map(name -> Integer.valueOf(name.group(1)))
        .sorted()
        .toList();
  }

  Path getManifestDirectory() {
    return root.resolve("manifests");
  }

  Path getManifestPath(int number) {
    return getManifestDirectory().resolve(number + ".json.zst");
  }

  Path getShardDirectory(int shard) {
    return root.resolve("files").resolve(Integer.toString(shard));
  }

  Path getFilePath(int shard, String id) {
    return getShardDirectory(shard).resolve(StoredFile.checkId(id) + ".zst");
  }

  private static int readBuffer(Path path, InputStream input, byte[] buffer) throws IOException {
    try {
      return input.readNBytes(buffer, 0, buffer.length);
    } catch (IOException e) {
      throw describeDamage(path, String.valueOf(e.getMessage()));
    }
  }

  private static IOException describeDamage(Path path, String cause) {
    return new IOException(
        "The backup file %s is damaged. %s. Use another backup. If you delete the file, the next backup does not depend on it."
            .formatted(path, cause));
  }
}
