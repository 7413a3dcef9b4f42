package dev.baton.replica.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.ZstdCompressCtx;
import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.protocol.Messages;
import dev.baton.replica.format.BackupRequest;
import dev.baton.replica.format.BackupResponse;
import dev.baton.storage.file.FileOperations;
import dev.baton.storage.store.StoreCheckpoint;
import dev.baton.storage.store.StoreCheckpoint.StoreFile;
import dev.baton.transport.Lane;
import dev.baton.transport.PeerTransport;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds the checkpoints that backups are reading from this server. It is thread-safe. */
public final class BackupService implements Closeable {
  /** A read returns this many bytes before their compression, or the remainder of the file. */
  public static final int CHUNK_BYTES = 1 << 20;

  /** A checkpoint that is neither read nor renewed for this long is closed. */
  public static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);

  private static final Logger logger = LoggerFactory.getLogger(BackupService.class);
  private static final int SERVICE_ID = 63;
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(15);
  private static final int MAX_PENDING_REQUEST_COUNT = 32;
  private static final int MAX_CHECKPOINTS_PER_SHARD = 4;
  private static final int COMPRESSION_LEVEL = 1;
  private static final int FILE_ID_LENGTH = 32;

  private record CheckpointKey(int shard, String checkpointId) {}

  private final String nodeName;
  private final Path directory;
  private final BackupSource source;
  private final PeerTransport transport;
  private final Executor blockingExecutor;
  private final LongSupplier nanoClock;
  private final Semaphore requestPermits = new Semaphore(MAX_PENDING_REQUEST_COUNT);
  private final Map<CheckpointKey, Export> exportsByKey = new ConcurrentHashMap<>();

  /** One checkpoint, from the first request that opens it. */
  private final class Export {
    private volatile long lastUseNanos = nanoClock.getAsLong();
    private volatile @Nullable StoreCheckpoint checkpoint;
    private volatile Map<String, StoreFile> filesById = Map.of();
    private boolean isClosed;

    synchronized BackupResponse openCheckpoint(int shard) throws IOException {
      if (checkpoint == null && !isClosed) {
        Path target = Files.createDirectories(directory).resolve(UUID.randomUUID().toString());
        StoreCheckpoint created = source.createCheckpoint(shard, target);
        filesById = Maps.uniqueIndex(created.listFiles(), BackupService.this::computeFileId);
        checkpoint = created;
      }
      renewCheckpoint();
      var response = BackupResponse.newBuilder();
      filesById.forEach(
          (id, file) ->
              response
                  .addFilesBuilder()
                  .setId(id)
                  .setName(file.name())
                  .setSizeBytes(file.sizeBytes()));
      return response.build();
    }

    StoreCheckpoint renewCheckpoint() throws IOException {
      StoreCheckpoint current = checkpoint;
      if (current == null) {
        throw new IOException("The checkpoint is not open");
      }
      current.checkOpen();
      lastUseNanos = nanoClock.getAsLong();
      return current;
    }

    BackupResponse readFile(BackupRequest.ReadFile read) throws IOException {
      StoreCheckpoint current = renewCheckpoint();
      StoreFile file = filesById.get(read.getFileId());
      if (file == null) {
        throw new IOException("The checkpoint has no file_id=" + read.getFileId());
      }
      try (var compressor = new ZstdCompressCtx()) {
        byte[] frame =
            compressor
                .setLevel(COMPRESSION_LEVEL)
                .setChecksum(true)
                .compress(current.readBytes(file, read.getOffset(), CHUNK_BYTES));
        return BackupResponse.newBuilder().setFrame(UnsafeByteOperations.unsafeWrap(frame)).build();
      }
    }

    synchronized void closeCheckpoint() throws IOException {
      StoreCheckpoint current = checkpoint;
      isClosed = true;
      checkpoint = null;
      if (current != null) {
        current.close();
      }
    }
  }

  /** Deletes {@code directory}, which will hold the checkpoints, and starts to answer requests. */
  public BackupService(
      String nodeName,
      Path directory,
      BackupSource source,
      PeerTransport transport,
      Executor blockingExecutor,
      LongSupplier nanoClock)
      throws IOException {
    this.nodeName = nodeName;
    this.directory = directory;
    this.source = source;
    this.transport = transport;
    this.blockingExecutor = blockingExecutor;
    this.nanoClock = nanoClock;
    FileOperations.deleteDirectory(directory);
    transport.registerHandler(
        SERVICE_ID,
        (_, request) ->
            submitRequest(Messages.parseWithoutCopy(BackupRequest.parser(), request))
                .thenApply(BackupResponse::toByteString));
  }

  /** Passes {@code request} to the service of {@code targetName}, which may be this server. */
  public CompletableFuture<BackupResponse> sendRequest(String targetName, BackupRequest request) {
    if (targetName.equals(nodeName)) {
      return submitRequest(request);
    }
    return transport
        .sendRequest(
            targetName,
            Lane.BULK,
            request.getShard(),
            SERVICE_ID,
            request.toByteString(),
            REQUEST_TIMEOUT)
        .thenApply(response -> Messages.parseWithoutCopy(BackupResponse.parser(), response));
  }

  /** Closes the checkpoints whose backups have stopped. Blocks. */
  public void closeIdleCheckpoints() throws IOException {
    for (Map.Entry<CheckpointKey, Export> entry : exportsByKey.entrySet()) {
      if (nanoClock.getAsLong() - entry.getValue().lastUseNanos > IDLE_TIMEOUT.toNanos()) {
        logger.warn("Closing the abandoned backup checkpoint of shard={}", entry.getKey().shard());
        closeExport(entry.getKey());
      }
    }
  }

  @Override
  public void close() throws IOException {
    for (CheckpointKey key : List.copyOf(exportsByKey.keySet())) {
      closeExport(key);
    }
  }

  private CompletableFuture<BackupResponse> submitRequest(BackupRequest request) {
    if (!requestPermits.tryAcquire()) {
      return CompletableFuture.failedFuture(
          new IOException(MAX_PENDING_REQUEST_COUNT + " backup requests are pending"));
    }
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return handleRequest(request);
          } catch (IOException | RuntimeException e) {
            Throwable cause = Throwables.getRootCause(e);
            return buildRefusal(cause.getMessage() == null ? cause.toString() : cause.getMessage());
          } finally {
            requestPermits.release();
          }
        },
        blockingExecutor);
  }

  private BackupResponse handleRequest(BackupRequest request) throws IOException {
    var key = new CheckpointKey(request.getShard(), request.getCheckpointId());
    switch (request.getActionCase()) {
      case OPEN -> {
        return openExport(key);
      }
      case READ_FILE -> {
        return getExport(key).readFile(request.getReadFile());
      }
      case RENEW -> getExport(key).renewCheckpoint();
      case CLOSE, ACTION_NOT_SET -> closeExport(key);
    }
    return BackupResponse.getDefaultInstance();
  }

  private BackupResponse openExport(CheckpointKey key) throws IOException {
    try {
      return addExport(key).openCheckpoint(key.shard());
    } catch (IOException | RuntimeException e) {
      closeExport(key);
      throw e;
    }
  }

  private synchronized Export addExport(CheckpointKey key) throws IOException {
    long openCount =
        exportsByKey.keySet().stream().filter(other -> other.shard() == key.shard()).count();
    if (!exportsByKey.containsKey(key) && openCount >= MAX_CHECKPOINTS_PER_SHARD) {
      throw new IOException(
          "%d other backups are reading this shard. An abandoned one ends after %d s"
              .formatted(openCount, IDLE_TIMEOUT.toSeconds()));
    }
    return exportsByKey.computeIfAbsent(key, _ -> new Export());
  }

  private Export getExport(CheckpointKey key) throws IOException {
    Export export = exportsByKey.get(key);
    if (export == null) {
      throw new IOException("The checkpoint is not open");
    }
    return export;
  }

  private void closeExport(CheckpointKey key) throws IOException {
    Export export = exportsByKey.remove(key);
    if (export != null) {
      export.closeCheckpoint();
    }
  }

  private String computeFileId(StoreFile file) {
    String identity =
        "%s/%s/%d/%s".formatted(nodeName, file.name(), file.sizeBytes(), file.modificationTime());
    return Hashing.sha256().hashString(identity, UTF_8).toString().substring(0, FILE_ID_LENGTH);
  }

  private static BackupResponse buildRefusal(String reason) {
    return BackupResponse.newBuilder().setRefusal(reason).build();
  }
}
