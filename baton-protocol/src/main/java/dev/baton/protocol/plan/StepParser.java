package dev.baton.protocol.plan;

import static com.google.common.base.Preconditions.checkArgument;

import dev.baton.protocol.PlanStep;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepKind;
import java.io.IOException;
import java.util.Map;
import java.util.Set;

/** Collects the fields of one step, which may come in any order. */
final class StepParser {
  private static final Map<String, Set<String>> FIELDS_BY_KIND =
      Map.of(
          "effect",
          Set.of("name", "effect", "compensation", "timeout_ms", "await_outcome"),
          "query",
          Set.of("name", "query", "timeout_ms"),
          "signal",
          Set.of("name", "signal", "timeout_ms"),
          "update",
          Set.of("name", "update", "timeout_ms"),
          "child",
          Set.of("name", "child", "compensation"),
          "send_signal",
          Set.of("name", "send_signal"),
          "sleep_ms",
          Set.of("name", "sleep_ms"));

  private final JsonCursor cursor;
  private final PlanStep.Builder step = PlanStep.newBuilder();
  private final StepDefinition.Builder definition = StepDefinition.newBuilder();

  StepParser(JsonCursor cursor) {
    this.cursor = cursor;
  }

  void readField(String fieldName) throws IOException {
    switch (fieldName) {
      case "name" -> definition.setName(cursor.readName());
      case "effect" -> readCall(StepKind.STEP_KIND_EFFECT, "POST");
      case "query" -> readCall(StepKind.STEP_KIND_QUERY, "GET");
      case "compensation" -> {
        RequestTemplate template = RequestParser.parseRequest(cursor, "POST");
        step.setCompensation(template.request()).setCompensationValues(template.values());
      }
      case "signal" ->
          definition.setKind(StepKind.STEP_KIND_SIGNAL).setSignalName(cursor.readName());
      case "update" ->
          definition.setKind(StepKind.STEP_KIND_UPDATE).setSignalName(cursor.readName());
      case "sleep_ms" ->
          definition.setKind(StepKind.STEP_KIND_SLEEP).setDurationMillis(cursor.readMillis());
      case "child" -> new MessageParser(cursor, step, definition).readChild();
      case "send_signal" -> new MessageParser(cursor, step, definition).readSignal();
      case "timeout_ms" -> definition.setDurationMillis(cursor.readMillis());
      case "await_outcome" -> step.setDetached(!cursor.readBoolean());
      default ->
          throw JsonCursor.rejectField(
              fieldName,
              "name, effect, query, sleep_ms, signal, update, child, send_signal, compensation, timeout_ms or await_outcome");
    }
  }

  PlanStep buildStep(Set<String> fieldNames) {
    checkFieldNames(fieldNames);
    checkArgument(fieldNames.contains("name"), "\"name\" is required");
    return step.setDefinition(definition).build();
  }

  private void readCall(StepKind kind, String defaultMethod) throws IOException {
    RequestTemplate template = RequestParser.parseRequest(cursor, defaultMethod);
    definition.setKind(kind).setRequest(template.request());
    step.setRequestValues(template.values());
  }

  private static void checkFieldNames(Set<String> fieldNames) {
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
        return;
      }
    }
    throw new IllegalArgumentException(
        "a step requires one of effect, query, sleep_ms, signal, update , child, send_signal or parallel");
  }
}
