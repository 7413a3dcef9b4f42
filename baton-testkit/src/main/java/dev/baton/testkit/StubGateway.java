package dev.baton.testkit;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import dev.baton.core.port.EffectGateway;
import dev.baton.core.port.ProviderCall;
import dev.baton.core.port.ProviderPolicy;
import dev.baton.core.port.ReconciliationStrategy;
import dev.baton.core.port.SendPermit;
import dev.baton.core.port.StatusQueryResult;
import dev.baton.protocol.AttemptResult;
import dev.baton.protocol.AttemptStatus;
import dev.baton.protocol.ProviderRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Delivers the calls that the shard permits to stubbed providers, without capacity limits. */
final class StubGateway implements EffectGateway {
  private static final Duration KEY_RETENTION = Duration.ofHours(24);
  private static final long HOLD_INTERVAL_MILLIS = 1;

  /** Stands for the outcome endpoint of the HTTP API. */
  interface WebhookReceiver {
    void receiveWebhook(String taskId, String effectKey, StubReply outcome);
  }

  private final SimulatedClock clock;
  private final Map<String, StubProvider> providersByName = new HashMap<>();
  private final List<StubCall> appliedEffects = new ArrayList<>();
  private final Set<String> sentEffectKeys = new HashSet<>();
  private final WebhookReceiver webhookReceiver;
  private boolean losesFirstReplies;

  StubGateway(SimulatedClock clock, WebhookReceiver webhookReceiver) {
    this.webhookReceiver = webhookReceiver;
    this.clock = clock;
  }

  StubProvider addProvider(String name, ProviderGuarantee guarantee) {
    var provider = new StubProvider(guarantee, appliedEffects::add);
    checkArgument(
        providersByName.putIfAbsent(name, provider) == null,
        "Provider \"%s\" was already added",
        name);
    return provider;
  }

  void loseFirstReplies() {
    losesFirstReplies = true;
  }

  List<StubCall> getAppliedEffects() {
    return List.copyOf(appliedEffects);
  }

  @Override
  public @Nullable ProviderPolicy getPolicy(String provider) {
    StubProvider stub = providersByName.get(provider);
    if (stub == null) {
      return null;
    }
    return new ProviderPolicy(
        provider.hashCode(),
        stub.getGuarantee() == ProviderGuarantee.DEDUPLICATION ? KEY_RETENTION : Duration.ZERO,
        stub.getGuarantee() == ProviderGuarantee.STATUS_QUERY,
        ReconciliationStrategy.AUTO);
  }

  @Override
  public @Nullable String findRequestError(ProviderRequest request, boolean isEffect) {
    return providersByName.containsKey(request.getProvider())
        ? null
        : "provider \"" + request.getProvider() + "\" was not added to the test environment";
  }

  @Override
  public Reservation tryReserve(String provider, String taskId, int requestBytes) {
    return new Reservation() {
      @Override
      public void sendCall(ProviderCall call, SendPermit permit, Consumer<AttemptResult> callback) {
        clock.scheduleAction(0, () -> trySendCall(taskId, call, permit, callback));
      }

      @Override
      public void release() {}
    };
  }

  @Override
  public boolean tryQueryStatus(
      String provider,
      String taskId,
      String effectKey,
      SendPermit permit,
      Consumer<StatusQueryResult> callback) {
    StubReply stored = requireNonNull(providersByName.get(provider)).findStoredReply(effectKey);
    callback.accept(
        stored == null
            ? new StatusQueryResult.NotFound()
            : stored.isAccepted()
                ? new StatusQueryResult.InProgress()
                : new StatusQueryResult.Completed(stored.getResult()));
    return true;
  }

  private void trySendCall(
      String taskId, ProviderCall call, SendPermit permit, Consumer<AttemptResult> callback) {
    switch (permit.tryConsume()) {
      case HOLD ->
          clock.scheduleAction(
              HOLD_INTERVAL_MILLIS, () -> trySendCall(taskId, call, permit, callback));
      case DROP ->
          callback.accept(
              createFailure(AttemptStatus.ATTEMPT_STATUS_NOT_SENT, SendPermit.REVOCATION_REASON));
      case SEND -> {
        StubProvider provider = requireNonNull(providersByName.get(call.request().getProvider()));
        var stubCall = new StubCall(call.request(), call.effectKey());
        StubReply reply = provider.handleCall(stubCall);
        StubReply.Webhook webhook = reply.getWebhook();
        if (webhook != null) {
          clock.scheduleAction(
              webhook.delay().toMillis(),
              () -> {
                provider.storeReply(stubCall, webhook.outcome());
                webhookReceiver.receiveWebhook(taskId, call.effectKey(), webhook.outcome());
              });
        }
        boolean isFirstAttempt =
            !call.effectKey().isEmpty() && sentEffectKeys.add(call.effectKey());
        AttemptResult result =
            reply.isLost() || (losesFirstReplies && isFirstAttempt)
                ? createFailure(AttemptStatus.ATTEMPT_STATUS_UNKNOWN, "request_timeout")
                : reply.buildAttemptResult(call.request());
        clock.scheduleAction(reply.getLatency().toMillis(), () -> callback.accept(result));
      }
    }
  }

  private static AttemptResult createFailure(AttemptStatus status, String reason) {
    return AttemptResult.newBuilder().setStatus(status).setReason(reason).build();
  }
}
