package dev.baton.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.core.port.EffectGateway;
import dev.baton.core.port.ProviderCall;
import dev.baton.core.port.ProviderPolicy;
import dev.baton.core.port.ReconciliationStrategy;
import dev.baton.core.port.SendPermit;
import dev.baton.core.port.StatusQueryResult;
import dev.baton.protocol.AttemptResult;
import dev.baton.protocol.AttemptStatus;
import dev.baton.protocol.ProviderRequest;
import dev.baton.protocol.ProviderResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** A gateway whose calls and status queries the test completes. */
final class RecordingGateway implements EffectGateway {
  static final String PLAIN = "plain";
  static final String DEDUPLICATING = "deduplicating";
  static final String QUERYABLE = "queryable";
  static final String DEDUPLICATING_AND_QUERYABLE = "both";
  static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
  static final Duration KEY_RETENTION = Duration.ofMinutes(10);

  record Call(ProviderCall call, SendPermit permit, Consumer<AttemptResult> callback) {
    void completeWith(AttemptStatus status) {
      callback.accept(
          AttemptResult.newBuilder().setStatus(status).setReason("test_reason").build());
    }

    void sendAndCompleteWith(AttemptStatus status) {
      assertThat(permit.tryConsume()).isEqualTo(SendPermit.Decision.SEND);
      completeWith(status);
    }
  }

  final List<Call> calls = new ArrayList<>();
  final List<Consumer<StatusQueryResult>> statusQueries = new ArrayList<>();
  final List<SendPermit> queryPermits = new ArrayList<>();
  ReconciliationStrategy strategy = ReconciliationStrategy.QUERY;
  long endpointFingerprint = 1;
  int statusQueryBudget = Integer.MAX_VALUE;
  int reservationBudget = Integer.MAX_VALUE;
  int releasedResponseCount;
  String throttledTaskId = "";
  Duration keyRetention = KEY_RETENTION;
  Set<String> deduplicatedMethods = Set.of("POST");
  boolean hasCapacity = true;
  boolean hasProviders = true;
  int openReservationCount;

  @Override
  public ProviderPolicy getPolicy(String provider) {
    if (!hasProviders) {
      return null;
    }
    boolean hasBoth = provider.equals(DEDUPLICATING_AND_QUERYABLE);
    return new ProviderPolicy(
        endpointFingerprint,
        hasBoth || provider.equals(DEDUPLICATING) ? keyRetention : Duration.ZERO,
        deduplicatedMethods,
        hasBoth || provider.equals(QUERYABLE),
        strategy);
  }

  @Override
  public Duration getRequestTimeout(String provider) {
    return REQUEST_TIMEOUT;
  }

  @Override
  public String findRequestError(ProviderRequest request, boolean isEffect) {
    if (!hasProviders) {
      return "The provider is not configured.";
    }
    return request.getPath().startsWith("/") ? null : "The path must start with a slash.";
  }

  @Override
  public Reservation tryReserve(String provider, String taskId, int requestBytes) {
    if (!hasCapacity || reservationBudget == 0 || isTaskThrottled(provider, taskId)) {
      return null;
    }
    reservationBudget--;
    openReservationCount++;
    return new Reservation() {
      @Override
      public void sendCall(ProviderCall call, SendPermit permit, Consumer<AttemptResult> callback) {
        release();
        calls.add(new Call(call, permit, callback));
      }

      @Override
      public void release() {
        openReservationCount--;
      }
    };
  }

  @Override
  public boolean tryQueryStatus(
      String provider,
      String taskId,
      String effectKey,
      SendPermit permit,
      Consumer<StatusQueryResult> callback) {
    return statusQueries.size() < statusQueryBudget
        && statusQueries.add(callback)
        && queryPermits.add(permit);
  }

  @Override
  public boolean isTaskThrottled(String provider, String taskId) {
    return taskId.equals(throttledTaskId);
  }

  @Override
  public void releaseResponse(ProviderResponse response) {
    releasedResponseCount++;
  }
}
