package dev.baton.testkit;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.baton.protocol.AttemptStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A provider whose replies a test defines, and which records the calls that it receives. */
public final class StubProvider {
  private final ProviderGuarantee guarantee;
  private final Map<String, Function<StubCall, StubReply>> handlersByRequestLine = new HashMap<>();
  private final Map<String, StubReply> storedRepliesByKey = new HashMap<>();
  private final List<StubCall> receivedCalls = new ArrayList<>();
  private final Consumer<StubCall> appliedEffectListener;

  StubProvider(ProviderGuarantee guarantee, Consumer<StubCall> appliedEffectListener) {
    this.guarantee = guarantee;
    this.appliedEffectListener = appliedEffectListener;
  }

  /** Sets or replaces the reply to {@code requestLine}, such as {@code POST /holds}. */
  @CanIgnoreReturnValue
  public StubProvider stubReply(String requestLine, StubReply reply) {
    return stubReply(requestLine, call -> reply);
  }

  @CanIgnoreReturnValue
  public StubProvider stubReply(String requestLine, Function<StubCall, StubReply> handler) {
    handlersByRequestLine.put(requestLine, handler);
    return this;
  }

  /** Returns every arrival, including those that were deduplicated. */
  public List<StubCall> getReceivedCalls() {
    return List.copyOf(receivedCalls);
  }

  ProviderGuarantee getGuarantee() {
    return guarantee;
  }

  @Nullable StubReply findStoredReply(String effectKey) {
    return storedRepliesByKey.get(effectKey);
  }

  StubReply handleCall(StubCall call) {
    receivedCalls.add(call);
    StubReply stored = findStoredReply(call.effectKey());
    if (stored != null && guarantee == ProviderGuarantee.DEDUPLICATION) {
      return stored;
    }
    var handler = handlersByRequestLine.get(call.getRequestLine());
    if (handler == null) {
      throw new AssertionError(
          "Provider \"%s\" has no stub for \"%s\""
              .formatted(call.request().getProvider(), call.getRequestLine()));
    }
    StubReply reply = handler.apply(call);
    if (call.effectKey().isEmpty() && reply.isAccepted()) {
      throw new AssertionError("Query \"%s\" cannot be accepted".formatted(call.getRequestLine()));
    }
    storeReply(call, reply);
    return reply;
  }

  /** Records the provider's state of an effect, as a reply or a webhook is about to report it. */
  void storeReply(StubCall call, StubReply reply) {
    if (!call.effectKey().isEmpty()
        && reply.getStatus() != AttemptStatus.ATTEMPT_STATUS_NOT_APPLIED) {
      storedRepliesByKey.put(call.effectKey(), reply.toStoredReply());
      if (reply.getStatus() == AttemptStatus.ATTEMPT_STATUS_SUCCEEDED) {
        appliedEffectListener.accept(call);
      }
    }
  }
}
