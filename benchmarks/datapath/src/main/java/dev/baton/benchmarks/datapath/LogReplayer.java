package dev.baton.benchmarks.datapath;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.core.Shard;
import dev.baton.core.apply.EntryView;
import dev.baton.core.port.Keyspace;
import dev.baton.core.state.HistoryCatalog;
import dev.baton.core.state.StateKeys;
import dev.baton.protocol.LogEntry;
import dev.baton.protocol.Messages;
import dev.baton.protocol.wire.Slice;
import dev.baton.raft.Configuration;
import dev.baton.raft.Entry;
import dev.baton.raft.LogPosition;
import dev.baton.raft.Snapshot;
import dev.baton.raft.Write;
import dev.baton.replica.JournalOptions;
import dev.baton.storage.log.EntryCompression;
import dev.baton.storage.log.EntryPayload;
import dev.baton.storage.log.FileSegmentStore;
import dev.baton.storage.log.Marker;
import dev.baton.storage.log.SharedLog;
import dev.baton.storage.store.RocksStateStore;
import dev.baton.storage.store.StoreResources;
import java.io.Closeable;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Does a follower's work for a {@link Recording}, and the leader's encoding of its entries, without
 * consensus and the network.
 */
final class LogReplayer implements Closeable {
  private static final long TERM = 1;
  private static final long SEGMENT_BYTES = 32 << 20;
  private static final long SNAPSHOT_INTERVAL_BYTES =
      JournalOptions.DEFAULT_SNAPSHOT_INTERVAL_BYTES / Shards.SHARD_COUNT;

  private final CostMeter meter;
  private final StatusPoller poller;
  private final List<Entry> unsyncedEntries = new ArrayList<>();
  private final Closer resources = Closer.create();

  private final RocksStateStore store;
  private final SharedLog sharedLog;
  private @Nullable Shard shard;
  private long lastIndex;
  private long snapshotPosition;

  LogReplayer(Path dataDirectory, StoreResources storeResources, CostMeter meter)
      throws IOException {
    this.meter = meter;
    poller = new StatusPoller(meter);
    store =
        new RocksStateStore(
            Files.createDirectories(dataDirectory).resolve("state"), storeResources, _ -> {});
    resources.register(store::close);
    var segments = resources.register(new FileSegmentStore(dataDirectory.resolve("log")));
    sharedLog =
        resources.register(
            new SharedLog(
                segments,
                resources.register(new Marker(dataDirectory.resolve("marker"))),
                /* shardCount= */ 1,
                SEGMENT_BYTES,
                /* diskConfirmedCurrent= */ false));
    var loop = new EventLoop();
    var random = new Random(1);
    shard =
        Shards.createShard(
            loop,
            new SimulatedGateway(loop, random, new Payloads(random)),
            read -> meter.runAction(CostMeter.Part.STATUS_EVENTS, read));
    shard.loadState(new MeteredStore(store, meter));
  }

  void replayRecord(Recording.Kind kind, byte[] value) throws IOException {
    switch (kind) {
      case ENTRY -> replayEntry(UnsafeByteOperations.unsafeWrap(value));
      case STATUS_READ -> poller.readStatus(requireNonNull(shard), new String(value, UTF_8));
      case MEASUREMENT_START, TOTALS -> saveSnapshot();
    }
  }

  long getStatusChecksum() {
    return poller.getChecksum();
  }

  /** Releases the shard, so that its memory can be measured. Returns its live task count. */
  long releaseShard() {
    long liveTaskCount = requireNonNull(shard).buildSummary().getLiveTaskCount();
    shard = null;
    return liveTaskCount;
  }

  @Override
  public void close() throws IOException {
    resources.close();
  }

  private void replayEntry(ByteString bytes) throws IOException {
    LogEntry proposedEntry = Messages.parseWithoutCopy(LogEntry.parser(), bytes);
    ByteString payload =
        meter.computeValue(
            CostMeter.Part.LEADER_ENCODING, () -> EntryCompression.encodeEntry(proposedEntry));
    unsyncedEntries.add(new Entry(TERM, ++lastIndex, new EntryPayload(payload)));
    // On a server, one entry of each shard shares a sync.
    if (unsyncedEntries.size() == Shards.SHARD_COUNT) {
      appendEntries();
    }
    meter.runAction(
        CostMeter.Part.PARSE, () -> new EntryPayload(payload).consumeEntry(this::applyEntry));
    if (sharedLog.getUncompressedPosition() - snapshotPosition >= SNAPSHOT_INTERVAL_BYTES) {
      saveSnapshot();
    }
  }

  private void applyEntry(Slice bytes) {
    var entry = new EntryView(bytes);
    meter.runAction(
        CostMeter.Part.APPLY, () -> requireNonNull(shard).applyEntry(lastIndex, TERM, entry));
  }

  private void appendEntries() {
    if (!unsyncedEntries.isEmpty()) {
      meter.runAction(CostMeter.Part.LOG, this::syncEntries);
      unsyncedEntries.clear();
      meter.runAction(CostMeter.Part.FLUSH, store::runMaintenance);
    }
  }

  private void syncEntries() {
    sharedLog.submitWrites(List.of(new Write.AppendEntries(0, unsyncedEntries))).join();
  }

  private void saveSnapshot() throws IOException {
    appendEntries();
    meter.runAction(CostMeter.Part.APPLY, requireNonNull(shard)::saveState);
    meter.runAction(CostMeter.Part.FLUSH, store::flush);
    var snapshot = new Snapshot(new LogPosition(TERM, lastIndex), Configuration.UNKNOWN, lastIndex);
    sharedLog.submitWrites(List.of(new Write.SaveSnapshot(0, snapshot, false))).join();
    sharedLog.getShardLog(0).truncatePrefix(lastIndex + 1);
    sharedLog.deleteSegmentsBefore(sharedLog.getRetainedPosition());
    snapshotPosition = sharedLog.getUncompressedPosition();
  }

  /** Reads the histories of the live tasks, as a checkpoint or a new owner does. */
  void printCheckpointCost() {
    var sizeBytes = new AtomicLong();
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (long instance : HistoryCatalog.listLiveInstances(store)) {
      store.scan(
          Keyspace.HISTORY,
          StateKeys.encodeEventKey(instance, 0),
          StateKeys.encodeEventKey(instance + 1, 0),
          (_, event) -> sizeBytes.addAndGet(event.length) > 0);
    }
    long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    System.out.printf(
        Locale.ROOT,
        "live_history_mib=%d live_history_read_cpu_ms=%d%n",
        sizeBytes.get() >> 20,
        cpuNanos / 1_000_000);
  }
}
