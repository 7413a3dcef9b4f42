package dev.baton.protocol.plan;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.baton.protocol.StepKind.STEP_KIND_CHILD;
import static dev.baton.protocol.StepKind.STEP_KIND_SEND_SIGNAL;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import dev.baton.protocol.PlanStep;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.TaskMessageRules;
import dev.baton.protocol.TaskSpecification;
import java.io.IOException;
import java.util.Set;

/** Parses the {@code child} or the {@code send_signal} object of a step. */
record MessageParser(JsonCursor cursor, PlanStep.Builder step, StepDefinition.Builder definition) {
  private static final ByteString NULL = ByteString.copyFromUtf8("null");
  private static final Set<String> RECIPIENT_FIELDS = Set.of("task_id", "child", "parent");

  void readChild() throws IOException {
    TaskSpecification.Builder child =
        definition.setKind(STEP_KIND_CHILD).getChildBuilder().setInput(NULL);
    Set<String> fieldNames =
        cursor.readObject(
            fieldName -> {
              switch (fieldName) {
                case "type" -> child.setType(cursor.readName());
                case "input" -> child.setInput(cursor.readRawValue());
                case "input_values" -> readReferences();
                case "labels" ->
                    cursor.readObject(
                        key -> child.putLabels(JsonCursor.checkText(key), cursor.readString()));
                case "type_version" -> child.setTypeVersion(cursor.readPositiveInt());
                case "timeout_ms" -> {
                  child.setTimeoutMillis(cursor.readMillis());
                  checkArgument(child.getTimeoutMillis() > 0, "expected at least 1");
                }
                default ->
                    throw JsonCursor.rejectField(
                        fieldName, "type, input, input_values, labels, type_version or timeout_ms");
              }
            });
    checkArgument(fieldNames.contains("type"), "\"type\" is required");
    TaskMessageRules.checkChild(child);
    RequestTemplate.ofPayload(child.getInput(), step.getRequestValues()).createSample();
  }

  void readSignal() throws IOException {
    definition.setKind(STEP_KIND_SEND_SIGNAL).setSignalValue(NULL);
    Set<String> fieldNames =
        cursor.readObject(
            fieldName -> {
              switch (fieldName) {
                case "name" -> definition.setSignalName(cursor.readName());
                case "value" -> definition.setSignalValue(cursor.readRawValue());
                case "values" -> readReferences();
                case "task_id" -> definition.setTargetTaskId(cursor.readName());
                case "child" -> step.setRecipientStepName(cursor.readName());
                case "parent" -> {
                  checkArgument(cursor.readBoolean(), "expected true");
                  step.setIsForParent(true);
                }
                default ->
                    throw JsonCursor.rejectField(
                        fieldName, "name, value, values, task_id, child or parent");
              }
            });
    checkArgument(fieldNames.contains("name"), "\"name\" is required");
    checkArgument(
        Sets.intersection(fieldNames, RECIPIENT_FIELDS).size() == 1,
        "exactly one of task_id, child and parent is required");
    RequestTemplate.ofPayload(definition.getSignalValue(), step.getRequestValues()).createSample();
  }

  private void readReferences() throws IOException {
    cursor.readObject(
        target ->
            step.getRequestValuesBuilder()
                .addBodyValues(
                    RequestParser.readReference(cursor, RequestParser.checkPointer(target))));
  }
}
