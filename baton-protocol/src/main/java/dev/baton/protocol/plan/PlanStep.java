package dev.baton.protocol.plan;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** One named step of a {@link Plan}. */
public sealed interface PlanStep {
  String name();

  /** An effect or a query. */
  record Call(
      String name,
      boolean isEffect,
      RequestTemplate request,
      @Nullable RequestTemplate compensation,
      @Nullable Duration timeout,
      boolean awaitOutcome)
      implements PlanStep {}

  /** A durable timer. */
  record Sleep(String name, Duration duration) implements PlanStep {}

  /** A wait for a signal. */
  record Signal(String name, String signalName, @Nullable Duration timeout) implements PlanStep {}
}
