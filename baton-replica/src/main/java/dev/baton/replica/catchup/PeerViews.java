package dev.baton.replica.catchup;

import dev.baton.replica.format.CheckpointManifest;
import dev.baton.replica.format.OpenCheckpointRequest;
import dev.baton.replica.format.ReadRangesRequest;
import dev.baton.replica.format.ReadRangesResponse;
import dev.baton.replica.raft.ReplicaContext;
import dev.baton.replica.rpc.RpcMethod;
import dev.baton.storage.store.PartialIndex;
import dev.baton.transport.TrafficClass;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Keeps a view of the index open on each peer, so that either may fail. A view is usable once the
 * local store has reached its log index. Views are renewed, because each keeps deleted records in
 * its peer's files. Methods are thread-safe and do not block.
 */
final class PeerViews {

  private static final Duration PROBE_INTERVAL = Duration.ofMillis(500);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(20);

  private static final class View {
    final String peerName;
    final long id;
    final long logIndex;
    final long renewalNanos;
    volatile long lastAnswerNanos = System.nanoTime();

    View(String peerName, CheckpointManifest manifest, Duration lifetime) {
      this.peerName = peerName;
      id = manifest.getCheckpointId();
      logIndex = manifest.getIndex();
      renewalNanos = lastAnswerNanos + lifetime.toNanos();
    }

    boolean isSilentFor(Duration duration) {
      return System.nanoTime() - lastAnswerNanos > duration.toNanos();
    }
  }

  private final ReplicaContext context;
  private final PartialIndex index;
  private final long checkpointIndex;

  /** Oldest first, and at most two for each peer. */
  private final List<View> views = new CopyOnWriteArrayList<>();

  private final Set<String> openingPeerNames = ConcurrentHashMap.newKeySet();
  private volatile boolean isClosed;

  PeerViews(
      ReplicaContext context, PartialIndex index, String peerName, CheckpointManifest checkpoint) {
    this.context = context;
    this.index = index;
    checkpointIndex = checkpoint.getIndex();
    // This view also keeps deleted histories.
    views.add(new View(peerName, checkpoint, Duration.ZERO));
  }

  /** Probes and renews the views, now and periodically until {@link #close}. */
  void runMaintenance() {
    if (isClosed) {
      views.forEach(this::closeView);
      return;
    }
    var suppliedPeerNames = new HashSet<String>();
    for (View view : List.copyOf(views).reversed()) {
      if (view.isSilentFor(CheckpointExporter.IDLE_TIMEOUT)
          || (isUsable(view) && !suppliedPeerNames.add(view.peerName))) {
        closeView(view);
      } else {
        var _ = readView(view, ReadRangesRequest.getDefaultInstance());
      }
    }
    context.getPeerNames().stream().filter(this::needsView).forEach(this::openView);
    CompletableFuture.delayedExecutor(PROBE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
        .execute(this::runMaintenance);
  }

  boolean hasUsableView() {
    return views.stream().anyMatch(this::isUsable);
  }

  boolean hasResponsiveView() {
    return views.stream().anyMatch(view -> isUsable(view) && !view.isSilentFor(REQUEST_TIMEOUT));
  }

  /** Asks one responsive peer for a bulk request, and otherwise takes the first answer of all. */
  CompletableFuture<ReadRangesResponse> readRanges(ReadRangesRequest request) {
    List<View> targets =
        views.stream().filter(this::isUsable).collect(Collectors.toCollection(ArrayList::new));
    if (request.getBulk()) {
      Collections.shuffle(targets);
      targets =
          targets.stream().filter(view -> !view.isSilentFor(REQUEST_TIMEOUT)).limit(1).toList();
    }
    var firstResponse = new CompletableFuture<ReadRangesResponse>();
    var _ =
        CompletableFuture.allOf(
                targets.stream()
                    .map(view -> readView(view, request).thenAccept(firstResponse::complete))
                    .toArray(CompletableFuture<?>[]::new))
            .whenComplete(
                (_, failure) -> {
                  if (!firstResponse.isDone()) {
                    firstResponse.completeExceptionally(
                        new IOException("No peer has answered", failure));
                  }
                });
    return firstResponse;
  }

  void close() {
    isClosed = true;
  }

  private boolean isUsable(View view) {
    return view.logIndex <= index.getAppliedIndex();
  }

  private boolean needsView(String peerName) {
    return views.stream()
        .filter(view -> view.peerName.equals(peerName))
        .allMatch(view -> isUsable(view) && System.nanoTime() - view.renewalNanos >= 0);
  }

  private CompletableFuture<ReadRangesResponse> readView(View view, ReadRangesRequest request) {
    return context
        .channel()
        .sendRequest(
            view.peerName,
            request.getBulk() ? TrafficClass.BULK : TrafficClass.FORWARDING,
            RpcMethod.READ_RANGES,
            request.toBuilder().setCheckpointId(view.id).build(),
            request.getBulk() ? CatchUpClient.BULK_TIMEOUT : REQUEST_TIMEOUT)
        .thenApply(
            response -> {
              if (response.getClosed()) {
                views.remove(view);
                throw new IllegalStateException("checkpointId=%d is not open".formatted(view.id));
              }
              view.lastAnswerNanos = System.nanoTime();
              return response;
            });
  }

  private void openView(String peerName) {
    if (!openingPeerNames.add(peerName)) {
      return;
    }
    OpenCheckpointRequest request =
        OpenCheckpointRequest.newBuilder().setMinIndex(checkpointIndex).setIndexOnly(true).build();
    var _ =
        context
            .channel()
            .sendRequest(
                peerName,
                TrafficClass.FORWARDING,
                RpcMethod.OPEN_CHECKPOINT,
                request,
                REQUEST_TIMEOUT)
            .thenAccept(manifest -> views.add(new View(peerName, manifest, RENEWAL_INTERVAL)))
            .whenComplete((_, _) -> openingPeerNames.remove(peerName));
  }

  private void closeView(View view) {
    views.remove(view);
    CatchUpClient.closeCheckpoint(context.channel(), view.peerName, view.id);
  }
}
