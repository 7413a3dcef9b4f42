package dev.baton.server.tracing;

import dev.baton.protocol.StartTask;
import io.vertx.core.Future;
import java.util.function.Function;

/** Begins the trace of a task. */
@FunctionalInterface
public interface StartTracer {
  StartTracer NONE = (start, saver) -> saver.apply(start);

  /**
   * Passes {@code start} to {@code saver}, with the {@code trace_parent} that the task's later
   * spans get. The result says whether the task had already been saved.
   */
  Future<Boolean> traceStart(StartTask start, Function<StartTask, Future<Boolean>> saver);
}
