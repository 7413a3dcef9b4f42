package dev.baton.benchmarks.datapath;

import static com.google.common.base.Preconditions.checkState;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_DECLINED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;

import dev.baton.core.port.EffectGateway;
import dev.baton.core.port.ProviderCall;
import dev.baton.core.port.ProviderPolicy;
import dev.baton.core.port.ReconciliationStrategy;
import dev.baton.core.port.SendPermit;
import dev.baton.core.port.StatusQueryResult;
import dev.baton.protocol.AttemptResult;
import dev.baton.protocol.ProviderRequest;
import dev.baton.protocol.ProviderResponse;
import java.time.Duration;
import java.util.Random;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers each call after a log-normal latency with a mean of 1 s, and declines 3% of them. */
final class SimulatedGateway implements EffectGateway, EffectGateway.Reservation {
  private static final int REPLY_BYTES = 1_000;
  private static final ProviderPolicy POLICY =
      new ProviderPolicy(1, Duration.ofDays(1), true, ReconciliationStrategy.QUERY);

  private final EventLoop loop;
  private final Random random;
  private final Payloads payloads;
  private long callCount;

  SimulatedGateway(EventLoop loop, Random random, Payloads payloads) {
    this.loop = loop;
    this.random = random;
    this.payloads = payloads;
  }

  long getCallCount() {
    return callCount;
  }

  @Override
  public ProviderPolicy getPolicy(String provider) {
    return POLICY;
  }

  @Override
  public @Nullable String findRequestError(ProviderRequest request, boolean isEffect) {
    return null;
  }

  @Override
  public Reservation tryReserve(String provider, String taskId, int requestBytes) {
    return this;
  }

  @Override
  public boolean tryQueryStatus(
      String provider,
      String taskId,
      String effectKey,
      SendPermit permit,
      Consumer<StatusQueryResult> callback) {
    return false;
  }

  @Override
  public void sendCall(ProviderCall call, SendPermit permit, Consumer<AttemptResult> callback) {
    checkState(permit.tryConsume() == SendPermit.Decision.SEND, "A permit was refused");
    long latencyMillis = Math.min(20_000, (long) (726 * Math.exp(0.8 * random.nextGaussian())));
    loop.scheduleAction(latencyMillis, () -> callback.accept(createResult()));
  }

  @Override
  public void release() {}

  private AttemptResult createResult() {
    callCount++;
    boolean isDeclined = random.nextInt(100) < 3;
    return AttemptResult.newBuilder()
        .setStatus(isDeclined ? ATTEMPT_STATUS_DECLINED : ATTEMPT_STATUS_SUCCEEDED)
        .setResponse(
            ProviderResponse.newBuilder()
                .setStatusCode(isDeclined ? 402 : 200)
                .setBody(payloads.createPayload(REPLY_BYTES)))
        .build();
  }
}
