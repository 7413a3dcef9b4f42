package dev.baton.gateway.limit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.baton.protocol.RateShareGrant;
import dev.baton.protocol.RateShareRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects this server's rate shares and its coordinators to a timer and to the other servers. */
public final class ClusterRateLimits {
  static final long RENEWAL_INTERVAL_MILLIS = 100;

  private static final Logger logger = LoggerFactory.getLogger(ClusterRateLimits.class);

  private final ScheduledExecutorService executor;
  private final RateCoordinatorClient client;
  private final List<RateCoordinator> coordinators =
      Stream.generate(() -> new RateCoordinator(System::nanoTime))
          .limit(RateCoordinatorClient.COORDINATOR_COUNT)
          .toList();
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

  public void startCoordination(int coordinatorIndex) {
    coordinators.get(coordinatorIndex).startCoordination();
  }

  public void stopCoordination(int coordinatorIndex) {
    coordinators.get(coordinatorIndex).stopCoordination();
  }

  public CompletableFuture<ByteString> handleRequest(ByteString request) {
    try {
      RateShareRequest parsed = RateShareRequest.parseFrom(request);
      RateShareGrant grant = coordinators.get(parsed.getCoordinatorIndex()).grantShare(parsed);
      return grant == null
          ? CompletableFuture.failedFuture(
              new IOException("This server is not the rate coordinator, or the request is stale"))
          : CompletableFuture.completedFuture(grant.toByteString());
    } catch (InvalidProtocolBufferException | IndexOutOfBoundsException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private void runTick() {
    coordinators.forEach(RateCoordinator::detectPause);
    shares.values().forEach(RateShare::renewLeases);
  }

  private void requestGrant(RateShareRequest request, Consumer<RateShareGrant> callback) {
    var _ =
        CompletableFuture.completedFuture(request.toByteString())
            .thenComposeAsync(
                bytes -> client.sendRequest(request.getCoordinatorIndex(), bytes), executor)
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
