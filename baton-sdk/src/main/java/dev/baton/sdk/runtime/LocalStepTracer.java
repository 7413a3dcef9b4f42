package dev.baton.sdk.runtime;

import dev.baton.protocol.TraceAttributes;
import dev.baton.protocol.TraceParents;
import dev.baton.sdk.LocalAttempt;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.context.Context;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;

/**
 * Runs the attempts of one task's local steps, each in a span of the task's trace.
 *
 * @param traceParent the task's, or empty
 */
record LocalStepTracer(Tracer tracer, String taskId, String traceParent) {
  /** The span is current in {@code code}, so instrumented libraries add their spans below it. */
  @Nullable Object traceAttempt(String stepName, LocalAttempt attempt, Callable<?> code)
      throws Exception {
    if (traceParent.isEmpty()) {
      return code.call();
    }
    Context parent = TraceParents.parseContext(traceParent);
    Span span =
        tracer
            .spanBuilder(stepName)
            .setParent(parent)
            .setAttribute(TraceAttributes.TASK_ID, taskId)
            .setAttribute(TraceAttributes.OWNER_EPOCH, attempt.ownerEpoch())
            .setAttribute(TraceAttributes.EFFECT_KEY, attempt.idempotencyKey())
            .setAttribute(TraceAttributes.ATTEMPT, attempt.number())
            .startSpan();
    try {
      return parent.with(span).wrap(code).call();
    } catch (Throwable e) {
      // The message can hold a payload.
      span.setStatus(StatusCode.ERROR, e.getClass().getName());
      throw e;
    } finally {
      span.end();
    }
  }
}
