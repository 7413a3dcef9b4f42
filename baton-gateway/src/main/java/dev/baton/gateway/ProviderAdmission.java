package dev.baton.gateway;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.collect.Maps;
import dev.baton.core.port.EffectGateway;
import dev.baton.core.port.ProviderCall;
import dev.baton.core.port.ReconciliationStrategy;
import dev.baton.core.port.SendPermit;
import dev.baton.core.port.StatusQueryResult;
import dev.baton.gateway.config.StatusQueryConfig;
import dev.baton.gateway.limit.CircuitBreaker;
import dev.baton.gateway.limit.ClusterRateLimits;
import dev.baton.gateway.limit.RateShare;
import dev.baton.gateway.spi.ProviderReply;
import dev.baton.protocol.AttemptResult;
import dev.baton.protocol.AttemptStatus;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Admits the calls and status queries of one provider. Its limits and counters outlive reloads. */
final class ProviderAdmission {
  private static final int MAX_OPEN_REQUEST_BYTES = 256 << 20;
  private static final int TOO_MANY_REQUESTS = 429;
  private static final Duration POLICY_CHANGE_DELAY = Duration.ofMillis(500);
  private static final long OPTIONAL_QUERY_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);

  private final String name;
  private final RateShare callShare;
  private final RateShare queryShare;
  private final CircuitBreaker callBreaker = new CircuitBreaker(System::nanoTime);
  private final CircuitBreaker queryBreaker = new CircuitBreaker(System::nanoTime);
  private final Map<AttemptStatus, Long> attemptCounts = new EnumMap<>(AttemptStatus.class);
  private final LongAdder statusQueryCount = new LongAdder();
  private int openCallCount;
  private long openRequestBytes;
  private volatile ProviderClient client;

  ProviderAdmission(String name, ProviderClient client, ClusterRateLimits rateLimits) {
    this.name = name;
    this.client = client;
    callShare = rateLimits.getShare("calls/" + name);
    queryShare = rateLimits.getShare("status_queries/" + name);
  }

  ProviderClient getClient() {
    return client;
  }

  void replaceClient(ProviderClient newClient) {
    // A shard reads the policy and reserves in two steps, which must not straddle the change.
    if (!newClient.getPolicy().equals(client.getPolicy())) {
      callBreaker.suspendRequests(POLICY_CHANGE_DELAY);
    }
    client.stopProbing();
    client = newClient;
  }

  synchronized ProviderStatus getStatus() {
    return new ProviderStatus(
        name,
        client.isReachable(),
        callBreaker.isOpen(),
        openCallCount,
        Maps.immutableEnumMap(attemptCounts),
        statusQueryCount.sum());
  }

  EffectGateway.@Nullable Reservation tryReserve(int requestBytes) {
    ProviderClient current = client;
    if (!current.canSendCall()
        || !tryAcquireCapacity(current.getMaxOpenCallCount(), requestBytes)) {
      return null;
    }
    Integer maxPerSecond = current.getConfig().maxCallsPerSecond();
    RateShare.Ticket ticket = maxPerSecond == null ? null : callShare.tryIssueTicket(maxPerSecond);
    if (maxPerSecond != null && ticket == null) {
      releaseCapacity(requestBytes);
      return null;
    }
    return new CallReservation(current, requestBytes, ticket);
  }

  boolean tryQueryStatus(String effectKey, Consumer<StatusQueryResult> callback) {
    ProviderClient current = client;
    StatusQueryConfig config = current.getConfig().statusQuery();
    if (config == null || !current.canQueryStatus() || !queryBreaker.tryAdmitRequest()) {
      return false;
    }
    RateShare.Ticket ticket = queryShare.tryIssueTicket(config.maxPerSecond());
    if (ticket == null) {
      return false;
    }
    long startedAtNanos = queryBreaker.recordStart();
    // No share is granted for seconds after a takeover, which must not delay a possible resend.
    boolean isOptional =
        current.getConfig().deduplication() != null
            && current.getPolicy().strategy() == ReconciliationStrategy.AUTO;
    current.queryStatus(
        effectKey,
        () -> {
          SendPermit.Decision decision = ticket.tryConsume(() -> SendPermit.Decision.SEND);
          boolean isExpired =
              isOptional && System.nanoTime() - startedAtNanos > OPTIONAL_QUERY_TIMEOUT_NANOS;
          return decision == SendPermit.Decision.HOLD && isExpired
              ? SendPermit.Decision.DROP
              : decision;
        },
        (result, reply) -> {
          ticket.finishRequest();
          if (ticket.wasSent()) {
            recordQueryResult(result, reply, startedAtNanos);
          }
          callback.accept(result);
        });
    return true;
  }

  private void recordQueryResult(
      StatusQueryResult result, @Nullable ProviderReply reply, long startedAtNanos) {
    statusQueryCount.increment();
    if (result instanceof StatusQueryResult.Inconclusive) {
      queryBreaker.recordFailure(startedAtNanos);
    } else {
      queryBreaker.recordSuccess(startedAtNanos);
    }
    if (reply != null && reply.statusCode() == TOO_MANY_REQUESTS) {
      queryBreaker.suspendRequests(AttemptResults.getRetryAfter(reply));
    }
  }

  private synchronized boolean tryAcquireCapacity(long maxOpenCallCount, int requestBytes) {
    if (openCallCount >= maxOpenCallCount
        || openRequestBytes + requestBytes > MAX_OPEN_REQUEST_BYTES
        || !callBreaker.tryAdmitRequest()) {
      return false;
    }
    openCallCount++;
    openRequestBytes += requestBytes;
    return true;
  }

  private synchronized void releaseCapacity(int requestBytes) {
    openCallCount--;
    openRequestBytes -= requestBytes;
  }

  private synchronized void recordResult(AttemptResult result, long startedAtNanos) {
    attemptCounts.merge(result.getStatus(), 1L, Long::sum);
    switch (result.getStatus()) {
      case ATTEMPT_STATUS_UNKNOWN, ATTEMPT_STATUS_NOT_APPLIED ->
          callBreaker.recordFailure(startedAtNanos);
      case ATTEMPT_STATUS_NOT_SENT -> {
        // The other causes are either local or handled by the reachability probe.
        if (result.getReason().equals(RequestSubmitter.AUTHENTICATION_FAILED)) {
          callBreaker.recordFailure(startedAtNanos);
        }
      }
      default -> callBreaker.recordSuccess(startedAtNanos);
    }
    // A 429 concerns all calls. Any other Retry-After delays only the effect that received it.
    if (result.getResponse().getStatusCode() == TOO_MANY_REQUESTS) {
      callBreaker.suspendRequests(Duration.ofMillis(result.getRetryAfterMillis()));
    }
  }

  private final class CallReservation implements EffectGateway.Reservation {
    // The call goes to the endpoint whose policy its permit records, also after a reload.
    private final ProviderClient reservedClient;
    private final int requestBytes;
    private final RateShare.@Nullable Ticket ticket;
    private boolean used;

    CallReservation(
        ProviderClient reservedClient, int requestBytes, RateShare.@Nullable Ticket ticket) {
      this.reservedClient = reservedClient;
      this.requestBytes = requestBytes;
      this.ticket = ticket;
    }

    @Override
    public void sendCall(ProviderCall call, SendPermit permit, Consumer<AttemptResult> callback) {
      markUsed();
      long startedAtNanos = callBreaker.recordStart();
      SendPermit limitedPermit =
          ticket == null ? permit : () -> requireNonNull(ticket).tryConsume(permit);
      reservedClient.sendCall(
          call,
          limitedPermit,
          result -> {
            recordResult(result, startedAtNanos);
            releaseResources();
            callback.accept(result);
          });
    }

    @Override
    public void release() {
      markUsed();
      releaseResources();
    }

    private void markUsed() {
      checkState(!used, "A reservation for provider=%s was used twice", name);
      used = true;
    }

    private void releaseResources() {
      releaseCapacity(requestBytes);
      if (ticket != null) {
        ticket.finishRequest();
      }
    }
  }
}
