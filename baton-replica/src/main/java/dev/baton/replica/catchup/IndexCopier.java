package dev.baton.replica.catchup;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.MoreExecutors;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.StateReader;
import dev.baton.core.state.IndexReadPlanner;
import dev.baton.protocol.LogEntry;
import dev.baton.raft.Entry;
import dev.baton.replica.format.CheckpointManifest;
import dev.baton.replica.format.IndexRange;
import dev.baton.replica.format.ReadRangesRequest;
import dev.baton.replica.format.ReadRangesResponse;
import dev.baton.replica.raft.IndexSource;
import dev.baton.replica.raft.ReplicaContext;
import dev.baton.storage.log.EntryPayload;
import dev.baton.storage.store.KeyRange;
import dev.baton.storage.store.PartialIndex;
import dev.baton.storage.store.RocksStateStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes a {@link PartialIndex} from the peers while the replica runs: at once where apply is
 * about to read, and everything else in the background.
 */
public final class IndexCopier implements IndexSource, AutoCloseable {

  private static final Logger logger = LoggerFactory.getLogger(IndexCopier.class);

  private static final int MAX_REQUEST_RANGE_COUNT = 4096;

  /** Bounds the entries that wait for a fetch. A replica that exceeds it starts again. */
  private static final long MAX_PENDING_ENTRY_BYTES = 64 << 20;

  private static final Duration BLOCKING_FETCH_TIMEOUT = Duration.ofSeconds(2);
  private static final Executor RETRY_EXECUTOR =
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);

  private final int shard;
  private final PartialIndex index;
  private final IndexReadPlanner planner;
  private final PeerViews views;
  private final CatchUpClient client;
  private final Executor importExecutor;

  /** Waits for tasks of {@link #importExecutor}. */
  private final Executor planExecutor;

  private final AtomicLong pendingEntryBytes = new AtomicLong();
  private volatile boolean isClosed;

  /** Takes over {@code checkpoint}, whose chunks {@code store} has imported. */
  IndexCopier(
      ReplicaContext context,
      RocksStateStore store,
      String peerName,
      CheckpointManifest checkpoint,
      BooleanSupplier stopped) {
    shard = context.getShard();
    index =
        new PartialIndex(
            store,
            checkpoint.getIndex(),
            checkpoint.getTerm(),
            Lists.transform(checkpoint.getIndexRangesList(), IndexRanges::decodeRange));
    planner = new IndexReadPlanner(store);
    views = new PeerViews(context, index, peerName, checkpoint);
    client =
        new CatchUpClient(
            context.channel(), () -> stopped.getAsBoolean() || isClosed || !views.hasUsableView());
    importExecutor = MoreExecutors.newSequentialExecutor(context.blockingExecutor());
    planExecutor = MoreExecutors.newSequentialExecutor(context.blockingExecutor());
    views.runMaintenance();
  }

  @Override
  public PartialIndex getIndex() {
    return index;
  }

  @Override
  public CompletableFuture<Void> fetchReads(List<Entry> entries) {
    long sizeBytes = entries.stream().mapToLong(entry -> entry.payload().getSizeBytes()).sum();
    if (pendingEntryBytes.addAndGet(sizeBytes) > MAX_PENDING_ENTRY_BYTES) {
      close();
    }
    return CompletableFuture.supplyAsync(() -> parseEntries(entries), importExecutor)
        .thenComposeAsync(this::fetchPlannedRanges, importExecutor)
        .whenComplete((_, _) -> pendingEntryBytes.addAndGet(-sizeBytes));
  }

  @Override
  public boolean isResponsive() {
    return index.isComplete() || views.hasResponsiveView();
  }

  @Override
  public void fetchRange(KeyRange range) {
    requestRanges(List.of(range))
        .orTimeout(BLOCKING_FETCH_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  /**
   * Blocks until the index is complete and durable, and runs {@code batchListener} after each
   * batch. Throws once the replica has stopped, or no peer has a usable view.
   */
  public void copyRemainingRanges(
      RocksStateStore store, Semaphore downloadPermits, Runnable batchListener)
      throws CatchUpException {
    var stopwatch = Stopwatch.createStarted();
    long sizeBytes = 0;
    try {
      KeyRange gap;
      while ((gap = index.findMissingRange(KeyRange.INDEX)) != null) {
        try {
          sizeBytes += copyBatch(gap, downloadPermits);
        } catch (CatchUpException e) {
          logger.debug("Cannot copy the index of shard={}", shard, e);
          client.delayRetry();
        }
        batchListener.run();
      }
    } catch (CancellationException e) {
      throw new CatchUpException(
          "No peer supplies the rest of the index, so the state is copied again", e);
    }
    index.finishImport();
    views.close();
    store.flush();
    logger.info("The index of shard={} is complete: {} bytes in {}", shard, sizeBytes, stopwatch);
  }

  @Override
  public void close() {
    isClosed = true;
    views.close();
  }

  private int copyBatch(KeyRange gap, Semaphore downloadPermits) throws CatchUpException {
    // One request spans many small gaps.
    ReadRangesRequest request =
        ReadRangesRequest.newBuilder()
            .setBulk(true)
            .addRanges(IndexRanges.encodeRange(gap).toBuilder().setToKey(KeyRange.INDEX.toKey()))
            .build();
    client.acquirePermit(downloadPermits);
    try {
      ReadRangesResponse response = client.awaitResponse(views.readRanges(request));
      importResponse(response);
      return response.getSerializedSize();
    } finally {
      downloadPermits.release();
    }
  }

  private static List<LogEntry> parseEntries(List<Entry> entries) {
    var logEntries = new ArrayList<LogEntry>();
    for (Entry entry : entries) {
      if (entry.payload() instanceof EntryPayload payload) {
        logEntries.add(payload.parseEntry());
      }
    }
    return logEntries;
  }

  private CompletableFuture<Void> fetchPlannedRanges(List<LogEntry> entries) {
    StateReader reader = index.createReader(range -> requestRanges(List.of(range)).join());
    return fetchRanges(planRanges(entries, planner::visitDirectRanges))
        .thenComposeAsync(
            _ ->
                fetchRanges(
                    planRanges(
                        entries,
                        (entry, visitor) -> planner.visitDependentRanges(reader, entry, visitor))),
            planExecutor);
  }

  private static Set<KeyRange> planRanges(
      List<LogEntry> entries, BiConsumer<LogEntry, IndexReadPlanner.RangeVisitor> step) {
    var ranges = new LinkedHashSet<KeyRange>();
    entries.forEach(
        entry ->
            step.accept(entry, (fromKey, toKey) -> ranges.add(KeyRange.forIndex(fromKey, toKey))));
    return ranges;
  }

  /** Completes once all of {@code ranges} is imported. */
  private CompletableFuture<Void> fetchRanges(Set<KeyRange> ranges) {
    List<KeyRange> gaps =
        ranges.stream()
            .map(index::findMissingRange)
            .filter(Objects::nonNull)
            .limit(MAX_REQUEST_RANGE_COUNT)
            .toList();
    return gaps.isEmpty()
        ? CompletableFuture.completedFuture(null)
        : requestRanges(gaps).thenCompose(_ -> fetchRanges(ranges));
  }

  /** Retries until one response is imported, which may cover only the start of {@code ranges}. */
  private CompletableFuture<Void> requestRanges(List<KeyRange> ranges) {
    if (index.isComplete()) {
      return CompletableFuture.completedFuture(null);
    }
    client.checkOpen();
    return views
        .readRanges(
            ReadRangesRequest.newBuilder()
                .addAllRanges(Lists.transform(ranges, IndexRanges::encodeRange))
                .build())
        .thenAcceptAsync(this::importResponse, importExecutor)
        .exceptionallyComposeAsync(_ -> requestRanges(ranges), RETRY_EXECUTOR);
  }

  private void importResponse(ReadRangesResponse response) {
    for (IndexRange range : response.getRangesList()) {
      index.importRange(
          IndexRanges.decodeRange(range),
          IndexRanges.decodeRecords(Keyspace.INDEX, range.getKeysList(), range.getValuesList()));
    }
  }
}
