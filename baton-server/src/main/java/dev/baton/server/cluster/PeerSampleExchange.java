package dev.baton.server.cluster;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import dev.baton.core.port.MonotonicClock;
import dev.baton.core.port.PeerSampler;
import dev.baton.protocol.FormatVersions;
import dev.baton.protocol.Member;
import dev.baton.protocol.PeerSample;
import dev.baton.server.config.NodeConfig;
import dev.baton.server.membership.Placement;
import dev.baton.server.routing.ServiceIds;
import dev.baton.transport.Lane;
import dev.baton.transport.PeerMessages;
import dev.baton.transport.PeerTransport;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Polls every other server for its wall clock and its log entry format. Thread-safe. */
public final class PeerSampleExchange {
  public static final Duration TICK_INTERVAL = Duration.ofMillis(100);

  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(1);
  private static final Duration MAX_SAMPLE_AGE = Duration.ofSeconds(5);

  private record Receipt(PeerSample sample, long sentAtNanos, long receivedAtNanos) {}

  private final Map<String, Receipt> receipts = new ConcurrentHashMap<>();
  private final Set<String> pendingNames = ConcurrentHashMap.newKeySet();
  private final NodeConfig localNode;
  private final Supplier<Placement> placement;
  private final PeerTransport transport;
  private final MonotonicClock clock;
  private volatile int commonEntryFormat = FormatVersions.OLDEST_LOG_ENTRY;

  public PeerSampleExchange(
      NodeConfig localNode,
      Supplier<Placement> placement,
      PeerTransport transport,
      MonotonicClock clock,
      InstantSource wallClock) {
    this.localNode = localNode;
    this.placement = placement;
    this.transport = transport;
    this.clock = clock;
    transport.registerHandler(
        ServiceIds.PEER_SAMPLE,
        (_, _) ->
            CompletableFuture.completedFuture(
                PeerSample.newBuilder()
                    .setWallMillis(wallClock.millis())
                    .setEntryFormat(FormatVersions.LOG_ENTRY)
                    .build()
                    .toByteString()));
  }

  public void tick() {
    int format = FormatVersions.LOG_ENTRY;
    for (Member member : placement.get().listMembers()) {
      String name = member.getName();
      if (!name.equals(localNode.name())) {
        if (findReceipt(name, REFRESH_INTERVAL) == null && pendingNames.add(name)) {
          requestSample(name);
        }
        format = Math.min(format, getEntryFormat(name));
      }
    }
    commonEntryFormat = format;
  }

  /** Returns the newest log entry format that the server {@code name} is known to apply. */
  public int getEntryFormat(String name) {
    if (name.equals(localNode.name())) {
      return FormatVersions.LOG_ENTRY;
    }
    Receipt receipt = findReceipt(name, MAX_SAMPLE_AGE);
    return receipt == null ? FormatVersions.OLDEST_LOG_ENTRY : receipt.sample().getEntryFormat();
  }

  public PeerSampler createSampler(int shard) {
    return new PeerSampler() {
      @Override
      public List<PeerSampler.ClockSample> getClockSamples() {
        return listClockSamples(shard);
      }

      @Override
      public int getCommonEntryFormat() {
        return commonEntryFormat;
      }
    };
  }

  private void requestSample(String name) {
    long sentAtNanos = clock.getNanos();
    var _ =
        transport
            .sendRequest(
                name, Lane.CONTROL, 0, ServiceIds.PEER_SAMPLE, ByteString.EMPTY, MAX_SAMPLE_AGE)
            .thenAccept(
                reply ->
                    receipts.put(
                        name,
                        new Receipt(
                            PeerMessages.parseMessage(PeerSample.parser(), reply),
                            sentAtNanos,
                            clock.getNanos())))
            .whenComplete((_, _) -> pendingNames.remove(name));
  }

  private List<PeerSampler.ClockSample> listClockSamples(int shard) {
    Placement current = placement.get();
    List<PeerSampler.ClockSample> samples = new ArrayList<>();
    for (String name : current.getReplicaNames(shard)) {
      Receipt receipt = findReceipt(name, MAX_SAMPLE_AGE);
      String region = current.getRegion(name);
      if (receipt != null && !region.equals(localNode.region())) {
        long nowNanos = clock.getNanos();
        long wallMillis = receipt.sample().getWallMillis();
        // The upper bound covers the truncation of both of its terms.
        samples.add(
            new PeerSampler.ClockSample(
                region,
                wallMillis + NANOSECONDS.toMillis(nowNanos - receipt.receivedAtNanos()),
                wallMillis + NANOSECONDS.toMillis(nowNanos - receipt.sentAtNanos()) + 2));
      }
    }
    return samples;
  }

  private @Nullable Receipt findReceipt(String name, Duration maxAge) {
    Receipt receipt = receipts.get(name);
    return receipt != null && clock.getNanos() - receipt.receivedAtNanos() < maxAge.toNanos()
        ? receipt
        : null;
  }
}
