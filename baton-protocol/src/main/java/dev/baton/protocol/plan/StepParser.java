package dev.baton.protocol.plan;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Collects the fields of one step, which may come in any order. */
final class StepParser {
  private static final Map<String, Set<String>> FIELDS_BY_KIND =
      Map.of(
          "effect", Set.of("name", "effect", "compensation", "timeout_ms", "await_outcome"),
          "query", Set.of("name", "query", "timeout_ms"),
          "signal", Set.of("name", "signal", "timeout_ms"),
          "sleep_ms", Set.of("name", "sleep_ms"));

  private final JsonCursor cursor;
  private @Nullable String name;
  private @Nullable RequestTemplate request;
  private @Nullable RequestTemplate compensation;
  private @Nullable String signalName;
  private @Nullable Duration duration;
  private boolean awaitOutcome = true;

  StepParser(JsonCursor cursor) {
    this.cursor = cursor;
  }

  void readField(String fieldName) throws IOException {
    switch (fieldName) {
      case "name" -> name = cursor.readName();
      case "effect" -> request = RequestParser.parseRequest(cursor, "POST");
      case "query" -> request = RequestParser.parseRequest(cursor, "GET");
      case "compensation" -> compensation = RequestParser.parseRequest(cursor, "POST");
      case "signal" -> signalName = cursor.readName();
      case "sleep_ms", "timeout_ms" -> duration = cursor.readMillis();
      case "await_outcome" -> awaitOutcome = cursor.readBoolean();
      default ->
          throw JsonCursor.rejectField(
              fieldName,
              "name, effect, query, sleep_ms, signal, compensation, timeout_ms or await_outcome");
    }
  }

  PlanStep buildStep(Set<String> fieldNames) {
    String kind = findKind(fieldNames);
    checkArgument(name != null, "\"name\" is required");
    if (request != null) {
      return new PlanStep.Call(
          name, kind.equals("effect"), request, compensation, duration, awaitOutcome);
    }
    return signalName != null
        ? new PlanStep.Signal(name, signalName, duration)
        : new PlanStep.Sleep(name, requireNonNull(duration));
  }

  private static String findKind(Set<String> fieldNames) {
    for (String kind : fieldNames) {
      Set<String> allowedNames = FIELDS_BY_KIND.get(kind);
      if (allowedNames != null) {
        for (String fieldName : fieldNames) {
          checkArgument(
              allowedNames.contains(fieldName),
              "a step cannot have both \"%s\" and \"%s\"",
              kind,
              fieldName);
        }
        return kind;
      }
    }
    throw new IllegalArgumentException(
        "a step requires one of effect, query, sleep_ms, signal or parallel");
  }
}
