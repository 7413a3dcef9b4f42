package dev.baton.server.backup;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Describes one complete backup.
 *
 * @param number counts the backups of one directory
 * @param directoryFormat that of the data directories whose stores it holds
 * @param time it holds every write that was acknowledged before this
 * @param shards by shard index
 */
public record BackupManifest(
    int number,
    String clusterName,
    String clusterId,
    int directoryFormat,
    Instant time,
    List<ShardCopy> shards) {

  /** The files of the store of {@code nodeName}. */
  public record ShardCopy(String nodeName, List<StoredFile> files) {}

  /**
   * One file of a store.
   *
   * @param id names the compressed copy, which other backups may share
   * @param sha256 the digest of the uncompressed contents
   */
  public record StoredFile(
      String id, String name, long sizeBytes, long storedBytes, String sha256) {
    public StoredFile {
      checkId(id);
      checkArgument(
          Path.of("store").resolve(name).normalize().startsWith("store"),
          "name=%s is outside its store",
          name);
    }

    static String checkId(String id) {
      checkArgument(id.matches("[0-9a-f]+"), "id=%s must consist of hexadecimal digits", id);
      return id;
    }
  }

  public long sumBytes(ToLongFunction<StoredFile> getBytes) {
    return shards.stream().flatMap(shard -> shard.files().stream()).mapToLong(getBytes).sum();
  }

  /**
   * Returns an ID for a cluster that is restored from this backup. Its first half identifies the
   * backup, so that servers which were restored from different ones never share an ID.
   */
  public String generateClusterId() {
    return computeIdPrefix() + HexFormat.of().toHexDigits(new SecureRandom().nextInt());
  }

  boolean hasGenerated(String restoredClusterId) {
    return restoredClusterId.startsWith(computeIdPrefix());
  }

  private String computeIdPrefix() {
    String identity = "%s/%d/%d".formatted(clusterId, number, time.toEpochMilli());
    return HexFormat.of().toHexDigits(Hashing.sha256().hashString(identity, UTF_8).asInt());
  }
}
