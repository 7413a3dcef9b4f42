package dev.baton.protocol;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.baton.protocol.StepKind.STEP_KIND_SEND_SIGNAL;

import com.fasterxml.jackson.core.JsonParser;
import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import dev.baton.protocol.json.JsonCodec;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The rules for child steps and sent signals that servers, plans and task code share. */
public final class TaskMessageRules {
  /** Begins the ID of a child that does not contain its parent's. */
  public static final String SHORT_CHILD_ID_PREFIX = "child.";

  private static final int MAX_READABLE_ID_LENGTH = 200;

  /** The characters of a key that follow the parent's hash slot, which are 65 bits of a hash. */
  private static final int KEY_SUFFIX_OFFSET = 7;

  private TaskMessageRules() {}

  /** Returns {@code PARENT.STEP.HASH}, or {@code child.HASH} if that would be long. */
  public static String deriveChildId(RunIdentity parent, String stepName) {
    String key = parent.deriveMessageKey(stepName);
    String prefix = parent.taskId() + "." + stepName;
    return Utf8.encodedLength(prefix) <= MAX_READABLE_ID_LENGTH
        ? prefix + "." + key.substring(KEY_SUFFIX_OFFSET)
        : SHORT_CHILD_ID_PREFIX + key;
  }

  /** Returns why a task with {@code ancestorCount} ancestors cannot run {@code step}, or null. */
  public static @Nullable String findError(StepDefinition step, int ancestorCount) {
    try {
      StepRules.checkName(step.getTargetTaskId());
      checkArgument(!step.hasDurationMillis(), "the step cannot have a timeout");
      if (step.getKind() == STEP_KIND_SEND_SIGNAL) {
        StepRules.checkName(step.getSignalName());
        checkPayload("the signal's value", step.getSignalValue());
      } else if (step.hasChild()) {
        checkDepth(ancestorCount + 1);
        checkChild(step.getChild());
      } else {
        checkArgument(step.getCompensation(), "the step has no child");
      }
      return null;
    } catch (IllegalArgumentException e) {
      return e.getMessage() + ".";
    }
  }

  public static void checkDepth(int ancestorCount) {
    checkArgument(
        ancestorCount <= Limits.MAX_CHILD_DEPTH,
        "the child would exceed the limit of %s levels of child tasks",
        Limits.MAX_CHILD_DEPTH);
  }

  public static void checkChild(TaskSpecificationOrBuilder child) {
    StepRules.checkName(child.getType());
    checkArgument(child.getTypeVersion() >= 0, "the child's type_version must not be negative");
    checkArgument(
        Long.compareUnsigned(child.getTimeoutMillis(), StepRules.MAX_DURATION.toMillis()) <= 0,
        "the child's timeout must be at most %s days",
        StepRules.MAX_DURATION.toDays());
    checkArgument(
        child.getLabelsCount() <= LabelRules.MAX_LABEL_COUNT,
        "the child exceeds the limit of %s labels",
        LabelRules.MAX_LABEL_COUNT);
    child
        .getLabelsMap()
        .forEach(
            (key, value) -> {
              String error = LabelRules.findError(key, value);
              checkArgument(error == null, "%s", error);
            });
    checkPayload("the child's input", child.getInput());
  }

  /** Statuses embed inputs without a further check. */
  private static void checkPayload(String description, ByteString json) {
    checkArgument(
        json.size() <= Limits.MAX_PAYLOAD_BYTES,
        "%s has %s bytes, over the limit of %s",
        description,
        json.size(),
        Limits.MAX_PAYLOAD_BYTES);
    checkArgument(isJsonValue(json), "%s is not one JSON value", description);
  }

  private static boolean isJsonValue(ByteString json) {
    try (JsonParser parser = JsonCodec.PAYLOAD.createParser(json.toByteArray())) {
      return json.isValidUtf8()
          && parser.nextToken() != null
          && parser.skipChildren().nextToken() == null;
    } catch (IOException e) {
      return false;
    }
  }
}
