package dev.baton.gateway.limit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.baton.protocol.RateShareGrant;
import dev.baton.protocol.RateShareRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects this server's rate shares and its coordinator to a timer and to the other servers. */
public final class ClusterRateLimits {
  static final long RENEWAL_INTERVAL_MILLIS = 100;

  private static final Logger logger = LoggerFactory.getLogger(ClusterRateLimits.class);

  private final ScheduledExecutorService executor;
  private final RateCoordinatorClient client;
  private final RateCoordinator coordinator = new RateCoordinator(System::nanoTime);
  private final Map<String, RateShare> shares = new ConcurrentHashMap<>();

  public ClusterRateLimits(ScheduledExecutorService executor, RateCoordinatorClient client) {
    this.executor = executor;
    this.client = client;
    var _ =
        executor.scheduleWithFixedDelay(
            this::runTick, RENEWAL_INTERVAL_MILLIS, RENEWAL_INTERVAL_MILLIS, MILLISECONDS);
  }

  public RateShare getShare(String limitName) {
    return shares.computeIfAbsent(
        limitName,
        name ->
            new RateShare(
                name,
                ThreadLocalRandom.current().nextLong(),
                System::nanoTime,
                this::requestGrant));
  }

  public void startCoordination() {
    coordinator.startCoordination();
  }

  public void stopCoordination() {
    coordinator.stopCoordination();
  }

  public CompletableFuture<ByteString> handleRequest(ByteString request) {
    try {
      RateShareGrant grant = coordinator.grantShare(RateShareRequest.parseFrom(request));
      return grant == null
          ? CompletableFuture.failedFuture(
              new IOException("This server is not the rate coordinator, or the request is stale"))
          : CompletableFuture.completedFuture(grant.toByteString());
    } catch (InvalidProtocolBufferException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private void runTick() {
    coordinator.detectPause();
    shares.values().forEach(RateShare::renewLease);
  }

  private void requestGrant(RateShareRequest request, Consumer<RateShareGrant> callback) {
    var _ =
        CompletableFuture.completedFuture(request.toByteString())
            .thenComposeAsync(client::sendRequest, executor)
            .thenAccept(reply -> callback.accept(parseGrant(reply)))
            .exceptionally(
                failure -> {
                  logger.debug("No grant for {}: {}", request.getLimitName(), failure.toString());
                  return null;
                });
  }

  private static RateShareGrant parseGrant(ByteString reply) {
    try {
      return RateShareGrant.parseFrom(reply);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
