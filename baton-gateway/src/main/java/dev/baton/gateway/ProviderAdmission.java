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
import dev.baton.gateway.limit.ClusterRateLimits;
import dev.baton.gateway.limit.LimitedPermit;
import dev.baton.gateway.limit.RateShare;
import dev.baton.gateway.limit.RequestLimiter;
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
  private static final int TOO_MANY_REQUESTS = 429;
  private static final Duration POLICY_CHANGE_DELAY = Duration.ofMillis(500);
  private static final long OPTIONAL_QUERY_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);

  private final String name;
  private final RateShare callShare;
  private final RateShare queryShare;
  private final RequestLimiter callLimiter = new RequestLimiter(System::nanoTime);
  private final RequestLimiter queryLimiter = new RequestLimiter(System::nanoTime);
  private final Map<AttemptStatus, Long> attemptCounts = new EnumMap<>(AttemptStatus.class);
  private final LongAdder statusQueryCount = new LongAdder();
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
      callLimiter.suspendRequests(POLICY_CHANGE_DELAY);
    }
    newClient.inheritToken(client);
    client.stopProbing();
    client = newClient;
  }

  synchronized ProviderStatus getStatus() {
    return new ProviderStatus(
        name,
        client.isReachable(),
        callLimiter.isCircuitOpen(),
        callLimiter.getOpenCount(),
        Maps.immutableEnumMap(attemptCounts),
        statusQueryCount.sum());
  }

  EffectGateway.@Nullable Reservation tryReserve(String taskId, int requestBytes) {
    ProviderClient current = client;
    RequestLimiter.Slot slot =
        current.canSendCall()
            ? callLimiter.tryAcquireSlot(taskId, requestBytes, current.getMaxOpenCallCount())
            : null;
    if (slot == null) {
      return null;
    }
    Integer maxPerSecond = current.getConfig().maxCallsPerSecond();
    RateShare.Ticket ticket =
        maxPerSecond == null ? null : callShare.tryIssueTicket(taskId, maxPerSecond);
    if (maxPerSecond != null && ticket == null) {
      slot.releaseSlot();
      return null;
    }
    return new CallReservation(current, taskId, slot, ticket);
  }

  boolean isTaskThrottled(String taskId) {
    return callLimiter.isTaskThrottled(taskId)
        || queryLimiter.isTaskThrottled(taskId)
        || callShare.isTaskThrottled(taskId)
        || queryShare.isTaskThrottled(taskId);
  }

  boolean tryQueryStatus(
      String taskId, String effectKey, SendPermit permit, Consumer<StatusQueryResult> callback) {
    ProviderClient current = client;
    StatusQueryConfig config = current.getConfig().statusQuery();
    if (config == null || !current.canQueryStatus()) {
      return false;
    }
    RequestLimiter.Slot slot =
        queryLimiter.tryAcquireSlot(taskId, 0, current.getMaxOpenQueryCount());
    if (slot == null) {
      return false;
    }
    RateShare.Ticket ticket = queryShare.tryIssueTicket(taskId, config.maxPerSecond());
    if (ticket == null) {
      slot.releaseSlot();
      return false;
    }
    slot.recordStart();
    long startedAtNanos = System.nanoTime();
    // No share is granted for seconds after a takeover, which must not delay a possible resend.
    boolean isOptional =
        current.getConfig().deduplication() != null
            && current.getPolicy().strategy() == ReconciliationStrategy.AUTO;
    current.queryStatus(
        effectKey,
        new LimitedPermit(
            ticket,
            () -> {
              SendPermit.Decision decision = ticket.tryConsume(permit);
              boolean isExpired =
                  isOptional && System.nanoTime() - startedAtNanos > OPTIONAL_QUERY_TIMEOUT_NANOS;
              return decision == SendPermit.Decision.HOLD && isExpired
                  ? SendPermit.Decision.DROP
                  : decision;
            }),
        (result, reply) -> {
          ticket.finishRequest();
          if (ticket.wasSent()) {
            recordQueryResult(result, reply, slot);
          }
          slot.releaseSlot();
          callback.accept(result);
        });
    return true;
  }

  private void recordQueryResult(
      StatusQueryResult result, @Nullable ProviderReply reply, RequestLimiter.Slot slot) {
    statusQueryCount.increment();
    if (result instanceof StatusQueryResult.Inconclusive) {
      slot.recordFailure();
    } else {
      slot.recordSuccess();
    }
    if (reply != null && reply.statusCode() == TOO_MANY_REQUESTS) {
      slot.recordRateLimit(AttemptResults.getRetryAfter(reply));
    }
  }

  private synchronized void recordResult(AttemptResult result, RequestLimiter.Slot slot) {
    attemptCounts.merge(result.getStatus(), 1L, Long::sum);
    switch (result.getStatus()) {
      case ATTEMPT_STATUS_UNKNOWN, ATTEMPT_STATUS_NOT_APPLIED -> slot.recordFailure();
      case ATTEMPT_STATUS_NOT_SENT -> {
        // The other causes are either local or handled by the reachability probe.
        if (result.getReason().equals(RequestSubmitter.AUTHENTICATION_FAILED)) {
          slot.recordFailure();
        }
      }
      default -> slot.recordSuccess();
    }
    // With another status code, Retry-After delays only the effect that received it.
    if (result.getResponse().getStatusCode() == TOO_MANY_REQUESTS) {
      slot.recordRateLimit(Duration.ofMillis(result.getRetryAfterMillis()));
    }
  }

  private final class CallReservation implements EffectGateway.Reservation {
    // The call goes to the endpoint whose policy its permit records, also after a reload.
    private final ProviderClient reservedClient;
    private final String taskId;
    private final RequestLimiter.Slot slot;
    private final RateShare.@Nullable Ticket ticket;
    private boolean used;

    CallReservation(
        ProviderClient reservedClient,
        String taskId,
        RequestLimiter.Slot slot,
        RateShare.@Nullable Ticket ticket) {
      this.reservedClient = reservedClient;
      this.taskId = taskId;
      this.slot = slot;
      this.ticket = ticket;
    }

    @Override
    public void sendCall(ProviderCall call, SendPermit permit, Consumer<AttemptResult> callback) {
      markUsed();
      slot.recordStart();
      SendPermit limitedPermit =
          ticket == null
              ? permit
              : new LimitedPermit(ticket, () -> requireNonNull(ticket).tryConsume(permit));
      reservedClient.sendCall(
          call,
          limitedPermit,
          result -> {
            recordResult(result, slot);
            releaseResources();
            if (result.getStatus() != AttemptStatus.ATTEMPT_STATUS_UNKNOWN
                && result.getReason().equals(AttemptResults.RESPONSE_TRUNCATED)) {
              fetchTruncatedDecline(call.effectKey(), result, callback);
            } else {
              callback.accept(result);
            }
          });
    }

    private void fetchTruncatedDecline(
        String effectKey, AttemptResult decline, Consumer<AttemptResult> callback) {
      Consumer<StatusQueryResult> queryCallback =
          answer -> callback.accept(AttemptResults.resolveTruncatedDecline(decline, answer));
      if (!tryQueryStatus(taskId, effectKey, () -> SendPermit.Decision.SEND, queryCallback)) {
        queryCallback.accept(new StatusQueryResult.Inconclusive());
      }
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
      slot.releaseSlot();
      if (ticket != null) {
        ticket.finishRequest();
      }
    }
  }
}
