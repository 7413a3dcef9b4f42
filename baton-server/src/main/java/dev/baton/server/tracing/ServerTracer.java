package dev.baton.server.tracing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Ascii;
import dev.baton.core.port.TaskTracer;
import dev.baton.core.state.OpenStep;
import dev.baton.core.state.Task;
import dev.baton.protocol.AttemptResult;
import dev.baton.protocol.AttemptStatus;
import dev.baton.protocol.GroupRecord;
import dev.baton.protocol.StartTask;
import dev.baton.protocol.TaskState;
import dev.baton.protocol.TraceAttributes;
import dev.baton.protocol.TraceParents;
import dev.baton.server.http.document.EnumNames;
import dev.baton.server.http.exchange.ApiException;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanBuilder;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.api.trace.TracerProvider;
import io.vertx.core.Future;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Creates a server's spans. A task saves the context of its start's span, and all later spans are
 * children of that. No span holds a payload, a path, a label or a reason that code has written.
 */
public final class ServerTracer implements TaskTracer, StartTracer {
  private static final Set<AttemptStatus> FAILED_ATTEMPT_STATUSES =
      EnumSet.of(
          AttemptStatus.ATTEMPT_STATUS_UNKNOWN,
          AttemptStatus.ATTEMPT_STATUS_NOT_APPLIED,
          AttemptStatus.ATTEMPT_STATUS_NOT_SENT);
  private static final Set<TaskState> EXPECTED_STOP_STATES =
      EnumSet.of(TaskState.TASK_STATE_COMPLETED, TaskState.TASK_STATE_CANCELLED);

  private final Tracer tracer;

  ServerTracer(TracerProvider provider) {
    tracer = provider.get(TraceAttributes.SCOPE_NAME);
  }

  @Override
  public Future<Boolean> traceStart(StartTask start, Function<StartTask, Future<Boolean>> saver) {
    Span span =
        tracer
            .spanBuilder("start " + start.getSpecification().getType())
            .setSpanKind(SpanKind.SERVER)
            .setParent(TraceParents.parseContext(start.getSpecification().getTraceParent()))
            .setAttribute(TraceAttributes.TASK_ID, start.getTaskId())
            .startSpan();
    if (!span.isRecording()) {
      return saver.apply(start);
    }
    StartTask.Builder tracedStart = start.toBuilder();
    tracedStart.getSpecificationBuilder().setTraceParent(TraceParents.formatHeader(span));
    return saver
        .apply(tracedStart.build())
        .onSuccess(isRepeated -> span.setAttribute("baton.start.repeated", isRepeated))
        .onFailure(
            failure ->
                span.setStatus(
                    StatusCode.ERROR, failure instanceof ApiException e ? e.getCode().name() : ""))
        .onComplete(_ -> span.end());
  }

  @Override
  public @Nullable AttemptSpan startAttempt(OpenStep step, String method, int attempt) {
    if (!isTraced(step.getTask())) {
      return null;
    }
    return new ProviderSpan(
        createSpanBuilder(step.getRecord().getName(), step.getTask())
            .setSpanKind(SpanKind.CLIENT)
            .setAttribute("baton.provider", step.getRecord().getProvider())
            .setAttribute("http.request.method", method.isEmpty() ? "POST" : method)
            .setAttribute(TraceAttributes.EFFECT_KEY, step.getEffectKey())
            .setAttribute(TraceAttributes.ATTEMPT, attempt)
            .startSpan());
  }

  @Override
  public void recordTakeover(Task task) {
    if (isTraced(task)) {
      GroupRecord group = task.getGroup().getRecord();
      createSpanBuilder("takeover", task)
          .setAttribute("baton.owner.worker", group.getOwner().getWorkerName())
          .setAttribute("baton.owner.region", group.getOwner().getRegion())
          .startSpan()
          .end();
    }
  }

  @Override
  public void recordStop(Task task, long ageMillis) {
    if (isTraced(task)) {
      TaskState state = task.getProgress().getState();
      createSpanBuilder("task " + task.getType(), task)
          .setStartTimestamp(task.getStartedAtMillis(), MILLISECONDS)
          .setAttribute("baton.task.state", EnumNames.TASK_STATES.getName(state))
          .startSpan()
          .setStatus(EXPECTED_STOP_STATES.contains(state) ? StatusCode.UNSET : StatusCode.ERROR)
          .end(task.getStartedAtMillis() + ageMillis, MILLISECONDS);
    }
  }

  private static boolean isTraced(Task task) {
    return TraceParents.isSampled(task.getTraceParent());
  }

  private SpanBuilder createSpanBuilder(String name, Task task) {
    return tracer
        .spanBuilder(name)
        .setParent(TraceParents.parseContext(task.getTraceParent()))
        .setAttribute(TraceAttributes.TASK_ID, task.getId())
        .setAttribute(TraceAttributes.OWNER_EPOCH, task.getGroup().getEpoch());
  }

  private record ProviderSpan(Span span) implements AttemptSpan {
    @Override
    public String getTraceParent() {
      return TraceParents.formatHeader(span);
    }

    @Override
    public void end(AttemptResult result) {
      span.setAttribute(
          "baton.attempt.status",
          Ascii.toLowerCase(result.getStatus().name().replace("ATTEMPT_STATUS_", "")));
      if (result.getResponse().getStatusCode() != 0) {
        span.setAttribute("http.response.status_code", result.getResponse().getStatusCode());
      }
      if (FAILED_ATTEMPT_STATUSES.contains(result.getStatus())) {
        span.setStatus(StatusCode.ERROR, result.getReason());
      }
      span.end();
    }
  }
}
