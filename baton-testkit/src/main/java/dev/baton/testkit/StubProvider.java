package dev.baton.testkit;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.baton.protocol.Outcome;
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
    Outcome outcome = reply.getResult().getOutcome();
    if (!call.effectKey().isEmpty() && outcome != Outcome.OUTCOME_NOT_APPLIED) {
      storedRepliesByKey.put(call.effectKey(), reply.withDeliveredReply());
      if (outcome == Outcome.OUTCOME_SUCCEEDED) {
        appliedEffectListener.accept(call);
      }
    }
    return reply;
  }
}
