package dev.baton.replica.catchup;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.MissingRecords;
import dev.baton.replica.format.ArchiveRange;
import dev.baton.replica.format.CheckpointManifest;
import dev.baton.replica.format.ReadArchiveRequest;
import dev.baton.replica.format.ReadArchiveResponse;
import dev.baton.replica.raft.ArchiveSource;
import dev.baton.replica.raft.ReplicaContext;
import dev.baton.replica.rpc.RpcMethod;
import dev.baton.storage.log.LogRecords;
import dev.baton.storage.store.KeyRange;
import dev.baton.storage.store.PartialArchive;
import dev.baton.storage.store.RocksStateStore;
import dev.baton.transport.Lane;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes a {@link PartialArchive} from the peers while the replica runs: at once where apply is
 * about to read, and everything else in the background. Each lookup goes to all peers and the first
 * answer counts, so the failure of one delays nothing.
 */
public final class ArchiveCopier implements ArchiveSource, AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(ArchiveCopier.class);

  /** It doubles with each retry, because on a slow link every answer can be later than this. */
  private static final Duration FIRST_LOOKUP_TIMEOUT = Duration.ofSeconds(2);

  /** A peer that has not answered for this long gets no request for a batch. */
  private static final Duration MAX_ANSWER_AGE = Duration.ofSeconds(2);

  private static final Duration PROBE_INTERVAL = Duration.ofMillis(500);
  private static final long RETRY_DELAY_MILLIS = 100;
  private static final int MAX_BULK_RANGE_COUNT = 256;

  private final ReplicaContext context;
  private final RocksStateStore store;
  private final CheckpointManifest checkpoint;
  private final PartialArchive archive;
  private final CatchUpClient client;
  private final CopyScheduler copyScheduler;
  private final Map<MissingRecords, CompletableFuture<Void>> pendingFetches =
      new ConcurrentHashMap<>();
  private final Map<String, Long> answerNanosByPeer = new ConcurrentHashMap<>();
  private final Stopwatch stopwatch = Stopwatch.createStarted();
  private long copiedBytes;
  private volatile long lastAnswerNanos = System.nanoTime();
  private volatile long lastProbeNanos = lastAnswerNanos - PROBE_INTERVAL.toNanos();
  private volatile boolean isClosed;

  /** {@code store} has imported the chunks of {@code checkpoint}. */
  ArchiveCopier(
      ReplicaContext context,
      RocksStateStore store,
      CheckpointManifest checkpoint,
      CatchUpClient client,
      CopyScheduler copyScheduler) {
    this.copyScheduler = copyScheduler;
    this.context = context;
    this.store = store;
    this.checkpoint = checkpoint;
    this.client = client;
    archive = new PartialArchive(store, checkpoint.getLastEntry());
  }

  @Override
  public PartialArchive getArchive() {
    return archive;
  }

  @Override
  public CompletableFuture<Void> fetchRecords(Collection<MissingRecords> records) {
    var fetch = new CompletableFuture<Void>();
    List<MissingRecords> newRecords =
        records.stream()
            .filter(record -> pendingFetches.putIfAbsent(record, fetch) == null)
            .toList();
    CompletableFuture<?>[] fetches =
        records.stream()
            .map(record -> pendingFetches.getOrDefault(record, fetch))
            .distinct()
            .toArray(CompletableFuture<?>[]::new);
    if (newRecords.isEmpty()) {
      fetch.complete(null);
    } else {
      sendLookup(newRecords, fetch, FIRST_LOOKUP_TIMEOUT);
    }
    return CompletableFuture.allOf(fetches);
  }

  /** Keeps a view open on each peer. Must be called several times a second. Does not block. */
  public void probePeers() {
    if (!isClosed && System.nanoTime() - lastProbeNanos >= PROBE_INTERVAL.toNanos()) {
      lastProbeNanos = System.nanoTime();
      for (String peerName : CopySources.listNodeNames(context)) {
        var _ = sendRequest(peerName, startRequest().build(), CatchUpClient.BULK_TIMEOUT);
      }
    }
  }

  /** Returns for how long no peer has supplied the archive, or zero once it is complete. */
  public Duration getOutageDuration() {
    return archive.isComplete()
        ? Duration.ZERO
        : Duration.ofNanos(System.nanoTime() - lastAnswerNanos);
  }

  /**
   * Blocks until the archive is complete and durable. {@code idleTask} runs between the batches.
   */
  public void copyRemainingRecords(Runnable idleTask) {
    while (!tryCopyRecords(idleTask)) {
      client.delayRetry();
      idleTask.run();
    }
    finishCopy();
    logger.info(
        "The archive of shard={} is complete: {} bytes in {}",
        context.getShard(),
        copiedBytes,
        stopwatch);
  }

  /** Returns false if no peer supplies a batch. Another shard's archive then has its turn. */
  private boolean tryCopyRecords(Runnable idleTask) {
    try (var _ = copyScheduler.startArchive(client, idleTask)) {
      Duration countedTime = store.readIndexCompactionTime();
      while (hasMissingRecords()) {
        copyScheduler.awaitCheckpoints(client);
        Duration compactionTime = store.readIndexCompactionTime();
        copyScheduler.countCompactions(client, compactionTime.minus(countedTime));
        countedTime = compactionTime;
        if (store.hasCompactionBacklog()) {
          client.delayRetry();
        } else if (!tryCopyBatch()) {
          return false;
        }
        idleTask.run();
      }
      return true;
    }
  }

  long getCopiedBytes() {
    return copiedBytes;
  }

  boolean hasMissingRecords() {
    return !archive.listMissingRanges(1).isEmpty();
  }

  void copyBatch(String peerName) throws CatchUpException {
    ReadArchiveRequest.Builder request =
        startRequest()
            .setIsBulk(true)
            .addAllRanges(
                Lists.transform(
                    archive.listMissingRanges(MAX_BULK_RANGE_COUNT), ArchiveCopier::encodeRange));
    ReadArchiveResponse response =
        client.awaitResponse(
            copyScheduler.requestBatch(
                peerName,
                maxBytes ->
                    sendRequest(
                        peerName,
                        request.setMaxBytes(maxBytes).build(),
                        CatchUpClient.BULK_TIMEOUT)));
    try (var _ = copyScheduler.startWork()) {
      importResponse(request.build(), response);
    }
    copiedBytes += response.getSerializedSize();
  }

  void finishCopy() {
    archive.finishImport();
    store.flush();
    pendingFetches.values().forEach(fetch -> fetch.complete(null));
    close();
  }

  @Override
  public void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    CopySources.listNodeNames(context)
        .forEach(name -> client.closeCheckpoint(name, checkpoint.getCheckpointId()));
  }

  private boolean tryCopyBatch() {
    try (var _ = copyScheduler.startDownload(client)) {
      for (String peerName : CopySources.listNodeNames(context)) {
        Long answerNanos = answerNanosByPeer.get(peerName);
        if (answerNanos != null && System.nanoTime() - answerNanos < MAX_ANSWER_AGE.toNanos()) {
          copyBatch(peerName);
          return true;
        }
      }
    } catch (CatchUpException e) {
      logger.debug("Cannot copy the archive of shard={}", context.getShard(), e);
    }
    return false;
  }

  private void sendLookup(
      List<MissingRecords> records, CompletableFuture<Void> fetch, Duration timeout) {
    if (isClosed) {
      if (archive.isComplete()) {
        fetch.complete(null);
      }
      return;
    }
    ReadArchiveRequest request = buildLookup(records);
    var _ =
        sendToAllPeers(request, timeout)
            .thenAcceptAsync(
                response -> importResponse(request, response), context.blockingExecutor())
            .whenComplete(
                (_, failure) -> {
                  if (failure == null) {
                    records.forEach(pendingFetches::remove);
                    fetch.complete(null);
                  } else {
                    Duration nextTimeout =
                        Comparators.min(timeout.multipliedBy(2), CatchUpClient.BULK_TIMEOUT);
                    CompletableFuture.delayedExecutor(RETRY_DELAY_MILLIS, MILLISECONDS)
                        .execute(() -> sendLookup(records, fetch, nextTimeout));
                  }
                });
  }

  private ReadArchiveRequest buildLookup(List<MissingRecords> records) {
    ReadArchiveRequest.Builder request = startRequest().setMaxBytes(CatchUpClient.MAX_BATCH_BYTES);
    for (MissingRecords record : records) {
      KeyRange range = record.isRange() ? archive.findMissingRange(record.key()) : null;
      if (range != null) {
        request.addRanges(encodeRange(range));
      } else if (!record.isRange()) {
        request.addKeys(record.key());
      }
    }
    return request.build();
  }

  /** Completes with the first answer, and fails once all requests have failed. */
  private CompletableFuture<ReadArchiveResponse> sendToAllPeers(
      ReadArchiveRequest request, Duration timeout) {
    var firstResponse = new CompletableFuture<ReadArchiveResponse>();
    var _ =
        CompletableFuture.allOf(
                CopySources.listNodeNames(context).stream()
                    .map(
                        name ->
                            sendRequest(name, request, timeout).thenAccept(firstResponse::complete))
                    .toArray(CompletableFuture<?>[]::new))
            .whenComplete((_, _) -> firstResponse.cancel(/* mayInterruptIfRunning= */ false));
    return firstResponse;
  }

  private ReadArchiveRequest.Builder startRequest() {
    return ReadArchiveRequest.newBuilder()
        .setCheckpointId(checkpoint.getCheckpointId())
        .setMinIndex(checkpoint.getViewIndex())
        .setMaxIndex(archive.getAppliedIndex())
        .setCommitted(LogRecords.encodePosition(context.getCommittedPosition()));
  }

  private CompletableFuture<ReadArchiveResponse> sendRequest(
      String peerName, ReadArchiveRequest request, Duration timeout) {
    Lane lane = request.getIsBulk() ? Lane.BULK : Lane.FORWARDING;
    return context
        .channel()
        .sendRequest(peerName, lane, RpcMethod.READ_ARCHIVE, request, timeout)
        .thenApply(
            answer -> {
              lastAnswerNanos = System.nanoTime();
              answerNanosByPeer.put(peerName, lastAnswerNanos);
              return answer;
            });
  }

  private void importResponse(ReadArchiveRequest request, ReadArchiveResponse response) {
    Map<ByteString, ByteString> valuesByKey = new HashMap<>();
    for (int index = 0; index < response.getKeysCount(); index++) {
      valuesByKey.put(response.getKeys(index), copyBytes(response.getValues(index)));
    }
    request.getKeysList().forEach(key -> archive.addFetchedValue(key, valuesByKey.get(key)));
    for (ArchiveRange range : response.getRangesList()) {
      archive.importRange(
          new KeyRange(Keyspace.INDEX, copyBytes(range.getFromKey()), copyBytes(range.getToKey())),
          CheckpointDownloader.decodeRecords(
              Keyspace.INDEX, range.getKeysList(), range.getValuesList()));
    }
  }

  /** A field of a response retains the memory of the whole message. */
  private static ByteString copyBytes(ByteString field) {
    return ByteString.copyFrom(field.asReadOnlyByteBuffer());
  }

  private static ArchiveRange encodeRange(KeyRange range) {
    return ArchiveRange.newBuilder().setFromKey(range.fromKey()).setToKey(range.toKey()).build();
  }
}
