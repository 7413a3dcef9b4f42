package dev.baton.core.apply;

import static java.util.Objects.requireNonNullElse;

import dev.baton.protocol.ByteRange;
import dev.baton.protocol.ProviderRequest;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.wire.Slice;
import dev.baton.protocol.wire.WireReader;
import dev.baton.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** A {@link StepDefinition} in a log entry, with the fields that its open step needs. */
final class StepView {
  private final Slice bytes;

  Slice name = Slice.EMPTY;
  StepKind kind = StepKind.STEP_KIND_UNSPECIFIED;
  boolean hasDuration;
  long durationMillis;
  Slice signalName = Slice.EMPTY;
  boolean isCompensation;
  boolean isUninterruptible;
  boolean isLocal;

  // Of the request.
  Slice provider = Slice.EMPTY;
  Slice method = Slice.EMPTY;
  int requestBytes;

  /** See {@link dev.baton.protocol.InputBodies#getRemovedBytes}. */
  int removedBodyBytes;

  /** The serialized SendPolicy, if the update has a permit for this step. */
  @Nullable Slice permitPolicy;

  StepView(Slice bytes) {
    this.bytes = bytes;
    for (var field = new WireReader(bytes); field.readField(); ) {
      switch (field.getFieldNumber()) {
        case StepDefinition.NAME_FIELD_NUMBER -> name = field.getSlice();
        case StepDefinition.KIND_FIELD_NUMBER ->
            kind = requireNonNullElse(StepKind.forNumber(field.getInt()), StepKind.UNRECOGNIZED);
        case StepDefinition.REQUEST_FIELD_NUMBER -> {
          requestBytes = field.getLength();
          readRequest(field.openMessage());
        }
        case StepDefinition.DURATION_MILLIS_FIELD_NUMBER -> {
          hasDuration = true;
          durationMillis = field.getLong();
        }
        case StepDefinition.SIGNAL_NAME_FIELD_NUMBER -> signalName = field.getSlice();
        case StepDefinition.COMPENSATION_FIELD_NUMBER -> isCompensation = field.getBoolean();
        case StepDefinition.UNINTERRUPTIBLE_FIELD_NUMBER -> isUninterruptible = field.getBoolean();
        case StepDefinition.LOCAL_FIELD_NUMBER -> isLocal = field.getBoolean();
        default -> {}
      }
    }
  }

  StepDefinition parseMessage() {
    return bytes.parseMessage(StepDefinition.parser());
  }

  /** Writes the definition for the history, which has a local step's value in its completion. */
  void writeDefinition(WireWriter writer, int fieldNumber) {
    if (kind != StepKind.STEP_KIND_LOCAL) {
      writer.writeMessage(fieldNumber, bytes);
      return;
    }
    int startOffset = writer.startMessage(fieldNumber);
    for (var field = new WireReader(bytes); field.readField(); ) {
      if (field.getFieldNumber() != StepDefinition.LOCAL_VALUE_FIELD_NUMBER) {
        writer.writeFields(field.getField());
      }
    }
    writer.finishMessage(startOffset);
  }

  private void readRequest(WireReader field) {
    while (field.readField()) {
      switch (field.getFieldNumber()) {
        case ProviderRequest.PROVIDER_FIELD_NUMBER -> provider = field.getSlice();
        case ProviderRequest.METHOD_FIELD_NUMBER -> method = field.getSlice();
        case ProviderRequest.BODY_IN_INPUT_FIELD_NUMBER ->
            removedBodyBytes =
                WireReader.findField(field.getSlice(), ByteRange.LENGTH_FIELD_NUMBER).getInt();
        default -> {}
      }
    }
  }
}
