package dev.baton.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.RateLimiter;
import dev.baton.replica.backup.BackupService;
import dev.baton.sdk.BatonException;
import dev.baton.server.backup.BackupManifest;
import dev.baton.server.backup.BackupManifest.ShardCopy;
import dev.baton.server.backup.BackupManifest.StoredFile;
import dev.baton.server.backup.BackupWriter;
import dev.baton.server.backup.ParallelCalls;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Takes one backup, in two passes. The first copies a few shards at a time, so that no server
 * retains old files for long. The second takes checkpoints of all shards at once, and copies what
 * has changed since. See journal/backup.md.
 */
final class BackupRun {
  static final ApiPath SOURCES_PATH = ApiPath.of("/v1/backup");

  private static final int MAX_ATTEMPT_COUNT = 5;
  private static final Duration ATTEMPT_DELAY = Duration.ofSeconds(2);
  private static final int PARALLEL_FILE_COUNT = 8;

  /** Each checkpoint flushes a store, and many at once would delay the syncs of the log. */
  private static final int PARALLEL_CHECKPOINTS_PER_NODE = 2;

  private final ApiClient client;
  private final BackupWriter writer;
  private final Output output;
  private final RateLimiter byteLimiter;
  private final AtomicLong copiedBytes = new AtomicLong();
  private final Map<Integer, String> sourceNamesByShard = new ConcurrentHashMap<>();
  private volatile JsonNode sources = ApiClient.createObject();

  BackupRun(ApiClient client, BackupWriter writer, Output output, double maxBytesPerSecond) {
    this.client = client;
    this.writer = writer;
    this.output = output;
    byteLimiter = RateLimiter.create(maxBytesPerSecond);
  }

  /** Returns the uncompressed size of what has been read from the servers. */
  long getCopiedBytes() {
    return copiedBytes.get();
  }

  /** Repeats an attempt whose source has failed. Each reuses the files of the earlier ones. */
  BackupManifest takeBackup() throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try {
        sources = client.getJson(SOURCES_PATH).path("shards");
        int shardCount = sources.size();
        ParallelCalls.processItems(
            IntStream.range(0, shardCount).boxed().toList(),
            PARALLEL_CHECKPOINTS_PER_NODE,
            this::copyShardAhead);
        return copyConsistentCut(shardCount);
      } catch (BatonException e) {
        if (attempt == MAX_ATTEMPT_COUNT
            || ExitCodes.convertErrorCode(e.getCode()) != ExitCodes.UNAVAILABLE) {
          throw e;
        }
        output.printWarning("The backup continues with new checkpoints. " + e.getMessage());
        Thread.sleep(ATTEMPT_DELAY);
      }
    }
  }

  /** Selects the source of {@code shard}. Only the previous one has files that need no copy. */
  private void copyShardAhead(int shard) throws IOException, InterruptedException {
    String previousName =
        sourceNamesByShard.getOrDefault(shard, writer.findPreviousSource(shard).orElse(""));
    List<String> nodeNames =
        sources
            .path(shard)
            .path("nodes")
            .valueStream()
            .map(JsonNode::asText)
            .sorted(Comparator.comparing(name -> !name.equals(previousName)))
            .toList();
    var failures = new ArrayList<String>();
    for (String nodeName : nodeNames) {
      try (var checkpoint = new RemoteCheckpoint(client, nodeName, shard, generateId())) {
        checkpoint.openCheckpoint();
        var _ = copyFiles(checkpoint);
        sourceNamesByShard.put(shard, nodeName);
        return;
      } catch (BatonException e) {
        if (ExitCodes.convertErrorCode(e.getCode()) != ExitCodes.UNAVAILABLE) {
          throw e;
        }
        failures.add(e.getMessage());
        // The later shards then do not wait for a server that has failed.
        sources = client.getJson(SOURCES_PATH).path("shards");
      }
    }
    throw new BatonException(
        BatonException.UNAVAILABLE,
        "No server can supply shard=%d: %s".formatted(shard, failures),
        null);
  }

  private BackupManifest copyConsistentCut(int shardCount)
      throws IOException, InterruptedException {
    String checkpointId = generateId();
    List<RemoteCheckpoint> checkpoints =
        IntStream.range(0, shardCount)
            .mapToObj(
                shard ->
                    new RemoteCheckpoint(
                        client, sourceNamesByShard.getOrDefault(shard, ""), shard, checkpointId))
            .toList();
    try {
      Instant time = Instant.now().truncatedTo(ChronoUnit.MILLIS);
      openConsistentCut(checkpoints);
      var copies = new ArrayList<ShardCopy>();
      for (RemoteCheckpoint checkpoint : checkpoints) {
        copies.add(copyFiles(checkpoint));
        checkpoint.close();
      }
      return writer.writeManifest(time, copies);
    } finally {
      ParallelCalls.processItems(checkpoints, PARALLEL_FILE_COUNT, RemoteCheckpoint::close);
    }
  }

  /**
   * If no shard applies a message from before the first checkpoint until after the last, each
   * message is either in its receiver's checkpoint or still in its sender's. The counts prove that,
   * so the pause may end early or be shared with another backup.
   */
  private void openConsistentCut(List<RemoteCheckpoint> checkpoints)
      throws IOException, InterruptedException {
    var groups =
        List.copyOf(
            checkpoints.stream()
                .collect(Collectors.groupingBy(RemoteCheckpoint::getNodeName))
                .values());
    try {
      setMessagesPaused("pause-messages");
      List<JsonNode> countsBefore = readDeliveryCounts();
      ParallelCalls.processItems(
          groups,
          groups.size(),
          group ->
              ParallelCalls.processItems(
                  group, PARALLEL_CHECKPOINTS_PER_NODE, RemoteCheckpoint::openCheckpoint));
      if (!readDeliveryCounts().equals(countsBefore)) {
        throw new BatonException(
            BatonException.UNAVAILABLE,
            "The pause of the messages between shards ended before the last checkpoint.",
            null);
      }
    } finally {
      setMessagesPaused("resume-messages");
    }
  }

  private void setMessagesPaused(String action) throws InterruptedException {
    client.sendJson("POST", ApiPath.of("/v1/backup/{action}", action), ApiClient.createObject());
  }

  private List<JsonNode> readDeliveryCounts() throws InterruptedException {
    return client.getJson(SOURCES_PATH).findValues("delivery_count");
  }

  private ShardCopy copyFiles(RemoteCheckpoint checkpoint)
      throws IOException, InterruptedException {
    return new ShardCopy(
        checkpoint.getNodeName(),
        ParallelCalls.mapItems(
            checkpoint.listFiles(), PARALLEL_FILE_COUNT, file -> copyFile(checkpoint, file)));
  }

  private StoredFile copyFile(RemoteCheckpoint checkpoint, JsonNode file)
      throws IOException, InterruptedException {
    String fileId = file.path("id").asText();
    long sizeBytes = file.path("size_bytes").asLong();
    return writer.storeFile(
        checkpoint.getShard(),
        fileId,
        file.path("name").asText(),
        sizeBytes,
        offset -> {
          int chunkBytes = (int) Math.min(BackupService.CHUNK_BYTES, sizeBytes - offset);
          byteLimiter.acquire(chunkBytes);
          copiedBytes.addAndGet(chunkBytes);
          return checkpoint.readFrame(fileId, offset);
        });
  }

  private static String generateId() {
    return UUID.randomUUID().toString();
  }
}
