package dev.baton.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.baton.core.port.EffectGateway;
import dev.baton.core.port.ProviderPolicy;
import dev.baton.core.port.SendPermit;
import dev.baton.core.port.StatusQueryResult;
import dev.baton.gateway.config.ProviderConfig;
import dev.baton.gateway.http.BatchingSelectStrategy;
import dev.baton.gateway.http.ConfirmedUploads;
import dev.baton.gateway.limit.ClusterRateLimits;
import dev.baton.gateway.limit.RateCoordinatorClient;
import dev.baton.gateway.limit.ReplyMemory;
import dev.baton.protocol.ProviderRequest;
import dev.baton.protocol.ProviderResponse;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends a server's provider calls and status queries over HTTP, on its own threads. */
public final class HttpEffectGateway implements EffectGateway, AutoCloseable {
  private static final int MAX_THREAD_COUNT = 8;

  /** Each thread adds its own wake-ups. See journal/provider-http-client.md. */
  private static final int PROCESSORS_PER_THREAD = 4;

  private static final int SHUTDOWN_TIMEOUT_SECONDS = 5;
  private static final Duration UPLOAD_TIMEOUT = Duration.ofSeconds(30);

  private final EventLoopGroup eventLoops;
  private final ReplyMemory replyMemory;
  private final ConfirmedUploads confirmedUploads = new ConfirmedUploads();
  private final ClusterRateLimits rateLimits;
  private volatile ImmutableMap<String, ProviderAdmission> providers = ImmutableMap.of();
  // Their open calls still count for a drain.
  private final List<ProviderAdmission> removedProviders = new CopyOnWriteArrayList<>();
  private volatile boolean admissionStopped;

  /** Throws IllegalArgumentException if a file or class that a provider names cannot be used. */
  public HttpEffectGateway(
      Map<String, ProviderConfig> configs, RateCoordinatorClient coordinatorClient) {
    this(
        configs,
        coordinatorClient,
        Runtime.getRuntime().maxMemory() / 4,
        Math.clamp(
            Runtime.getRuntime().availableProcessors() / PROCESSORS_PER_THREAD,
            1,
            MAX_THREAD_COUNT));
  }

  HttpEffectGateway(
      Map<String, ProviderConfig> configs,
      RateCoordinatorClient coordinatorClient,
      long maxReplyBytes,
      int threadCount) {
    replyMemory = new ReplyMemory(maxReplyBytes);
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            threadCount,
            new DefaultThreadFactory("baton-gateway", true),
            BatchingSelectStrategy.createIoHandlerFactory());
    // A thread that started with its first call could fail to start at a thread limit.
    eventLoops.forEach(eventLoop -> eventLoop.execute(() -> {}));
    rateLimits = new ClusterRateLimits(eventLoops.next(), coordinatorClient);
    try {
      reloadProviders(configs);
    } catch (IllegalArgumentException e) {
      close();
      throw e;
    }
  }

  /**
   * Throws as the constructor does. It loads TLS files and plug-ins, but connects to no provider.
   */
  public static void checkProviders(Map<String, ProviderConfig> configs) {
    new HttpEffectGateway(configs, (_, _) -> new CompletableFuture<>()).close();
  }

  /**
   * Applies {@code configs} to new calls. Open calls finish under their old settings. If a provider
   * is invalid, it throws IllegalArgumentException and changes nothing. It reads files, so it
   * blocks.
   */
  public synchronized void reloadProviders(Map<String, ProviderConfig> configs) {
    Map<String, ProviderClient> clients = new TreeMap<>();
    List<EventLoop> loops = Lists.newArrayList(Iterables.filter(eventLoops, EventLoop.class));
    configs.forEach(
        (name, config) -> {
          Collections.rotate(loops, 1); // Spreads the providers' primary senders.
          try {
            clients.put(name, new ProviderClient(config, loops, replyMemory, confirmedUploads));
          } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("providers." + name + ": " + e.getMessage(), e);
          }
        });
    Map<String, ProviderAdmission> removed = new HashMap<>(providers);
    ImmutableMap.Builder<String, ProviderAdmission> updated = ImmutableMap.builder();
    clients.forEach(
        (name, client) -> {
          ProviderAdmission admission = removed.remove(name);
          if (admission == null) {
            admission = new ProviderAdmission(name, client, rateLimits);
          } else {
            admission.replaceClient(client);
          }
          updated.put(name, admission);
        });
    removedProviders.removeIf(admission -> admission.getStatus().openCallCount() == 0);
    removedProviders.addAll(removed.values());
    providers = updated.buildOrThrow();
    removed.values().forEach(admission -> admission.getClient().stopProbing());
  }

  @Override
  public @Nullable ProviderPolicy getPolicy(String provider) {
    ProviderAdmission admission = providers.get(provider);
    return admission == null ? null : admission.getClient().getPolicy();
  }

  @Override
  public Duration getRequestTimeout(String provider) {
    ProviderAdmission admission = providers.get(provider);
    return admission == null
        ? EffectGateway.super.getRequestTimeout(provider)
        : admission.getClient().getConfig().requestTimeout();
  }

  @Override
  public @Nullable String findRequestError(ProviderRequest request, boolean isEffect) {
    ProviderAdmission admission = providers.get(request.getProvider());
    return admission == null
        ? "provider '%s' is not configured, expected one of %s"
            .formatted(request.getProvider(), providers.keySet())
        : admission.getClient().findRequestError(request, isEffect);
  }

  @Override
  public @Nullable Reservation tryReserve(String provider, String taskId, int requestBytes) {
    ProviderAdmission admission = providers.get(provider);
    return admission == null || admissionStopped
        ? null
        : admission.tryReserve(taskId, requestBytes);
  }

  @Override
  public boolean tryQueryStatus(
      String provider,
      String taskId,
      String effectKey,
      SendPermit permit,
      Consumer<StatusQueryResult> callback) {
    ProviderAdmission admission = providers.get(provider);
    return admission != null && admission.tryQueryStatus(taskId, effectKey, permit, callback);
  }

  @Override
  public boolean isTaskThrottled(String provider, String taskId) {
    ProviderAdmission admission = providers.get(provider);
    return admission != null && admission.isTaskThrottled(taskId);
  }

  @Override
  public void releaseResponse(ProviderResponse response) {
    replyMemory.releaseBody(response.getBody());
  }

  /** Refuses further reservations, for a drain. Reserved and open calls finish normally. */
  public void stopAdmission() {
    admissionStopped = true;
  }

  /** Returns the providers in order of name. */
  public List<ProviderStatus> getProviderStatuses() {
    return providers.values().stream().map(ProviderAdmission::getStatus).toList();
  }

  /** Returns the providers that have not answered since a failed connection attempt or PING. */
  public Set<String> getUnreachableProviders() {
    return findProviders(client -> !client.isReachable());
  }

  /** Returns the providers that have answered a call, a PING or a probe in the last second. */
  public Set<String> getRespondingProviders() {
    return findProviders(ProviderClient::isResponding);
  }

  /** Returns the network's round trip to each provider with recent traffic. */
  public Map<String, Long> getRoundTripsMillis() {
    Map<String, Long> roundTripsMillis = new HashMap<>();
    providers.forEach(
        (name, admission) ->
            admission
                .getClient()
                .findRoundTripMillis()
                .ifPresent(millis -> roundTripsMillis.put(name, millis)));
    return roundTripsMillis;
  }

  /** Makes each of {@code names} that is configured either responding or unreachable soon. */
  public void probeProviders(Set<String> names) {
    Maps.filterKeys(providers, names::contains)
        .values()
        .forEach(admission -> admission.getClient().probeEndpoint());
  }

  private Set<String> findProviders(Predicate<ProviderClient> filter) {
    return Set.copyOf(
        Maps.filterValues(providers, admission -> filter.test(admission.getClient())).keySet());
  }

  /** Returns the number of calls that are reserved, queued or in flight. */
  public int getOpenCallCount() {
    return streamAllProviders().mapToInt(admission -> admission.getStatus().openCallCount()).sum();
  }

  private Stream<ProviderAdmission> streamAllProviders() {
    return Stream.concat(providers.values().stream(), removedProviders.stream());
  }

  /** Makes this server one of the coordinators of the cluster-wide rate limits. */
  public void startRateCoordination(int coordinatorIndex) {
    rateLimits.startCoordination(coordinatorIndex);
  }

  /** Must be called at most 500 ms after another server has become that coordinator. */
  public void stopRateCoordination(int coordinatorIndex) {
    rateLimits.stopCoordination(coordinatorIndex);
  }

  /**
   * Serves a request from a {@link RateCoordinatorClient}. It fails unless this server coordinates.
   */
  public CompletableFuture<ByteString> handleRateRequest(ByteString request) {
    return rateLimits.handleRequest(request);
  }

  /**
   * Reports queued calls as not sent and calls in flight as unknown. It waits up to 30 s for a
   * provider that is still reading a request that it has confirmed.
   */
  @Override
  public synchronized void close() {
    if (!eventLoops.isShuttingDown()) {
      streamAllProviders().forEach(admission -> admission.getClient().cancelQueuedRequests());
      confirmedUploads.finishUploads(UPLOAD_TIMEOUT);
      var _ =
          eventLoops
              .shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, SECONDS)
              .awaitUninterruptibly();
    }
  }
}
