package dev.baton.protocol;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.baton.protocol.wire.Slice;
import dev.baton.protocol.wire.WireReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The position of the payload in a serialized {@link HistoryEvent}: an input, a body, a value or a
 * result. An event has at most one. Its <em>outline</em> is the event with an empty payload.
 */
public record EventPayload(int offset, int length) {
  private static final EventPayload NONE = new EventPayload(0, 0);

  /** The fields that lead to a payload, by number. The payload itself has none. */
  private static final class FieldTree {
    private final @Nullable FieldTree[] children;

    FieldTree(Map<Integer, FieldTree> childrenByNumber) {
      children = new FieldTree[childrenByNumber.keySet().stream().reduce(-1, Math::max) + 1];
      childrenByNumber.forEach((fieldNumber, child) -> children[fieldNumber] = child);
    }

    @Nullable FieldTree findChild(int tag) {
      int fieldNumber = WireFormat.getTagFieldNumber(tag);
      return isLengthDelimited(tag) && fieldNumber < children.length ? children[fieldNumber] : null;
    }
  }

  private static final FieldTree PAYLOAD = new FieldTree(Map.of());
  private static final FieldTree RESPONSE = nestField(ProviderResponse.BODY_FIELD_NUMBER, PAYLOAD);
  private static final FieldTree DEFINITION =
      new FieldTree(
          Map.of(
              StepDefinition.REQUEST_FIELD_NUMBER,
              nestField(ProviderRequest.BODY_FIELD_NUMBER, PAYLOAD),
              StepDefinition.CHILD_FIELD_NUMBER,
              nestField(TaskSpecification.INPUT_FIELD_NUMBER, PAYLOAD),
              StepDefinition.SIGNAL_VALUE_FIELD_NUMBER,
              PAYLOAD));
  private static final FieldTree RESULT =
      new FieldTree(
          Map.of(
              StepResult.RESPONSE_FIELD_NUMBER, RESPONSE, StepResult.VALUE_FIELD_NUMBER, PAYLOAD));
  private static final FieldTree EVENT =
      new FieldTree(
          Map.of(
              HistoryEvent.STARTED_FIELD_NUMBER,
              nestField(TaskSpecification.INPUT_FIELD_NUMBER, PAYLOAD),
              HistoryEvent.STEP_SCHEDULED_FIELD_NUMBER,
              nestField(StepScheduled.DEFINITION_FIELD_NUMBER, DEFINITION),
              HistoryEvent.STEP_COMPLETED_FIELD_NUMBER,
              nestField(StepCompleted.RESULT_FIELD_NUMBER, RESULT),
              HistoryEvent.EFFECT_PROGRESSED_FIELD_NUMBER,
              nestField(EffectProgressed.RESPONSE_FIELD_NUMBER, RESPONSE),
              HistoryEvent.UPDATE_ANSWERED_FIELD_NUMBER,
              nestField(
                  UpdateAnswered.REPLY_FIELD_NUMBER,
                  nestField(UpdateReply.VALUE_FIELD_NUMBER, PAYLOAD)),
              HistoryEvent.STATE_CHANGED_FIELD_NUMBER,
              nestField(StateChanged.RESULT_FIELD_NUMBER, PAYLOAD),
              HistoryEvent.EFFECT_CONFLICTED_FIELD_NUMBER,
              nestField(EffectConflicted.RESPONSE_FIELD_NUMBER, RESPONSE)));

  /**
   * Returns an empty range if the remaining bytes of {@code event} have no payload, or are
   * malformed. {@code event} must have an array.
   */
  public static EventPayload findPayload(ByteBuffer event) {
    int startOffset = event.arrayOffset() + event.position();
    try {
      Slice payload =
          findPayload(
              new WireReader(new Slice(event.array(), startOffset, event.remaining())), EVENT);
      return payload.isEmpty()
          ? NONE
          : new EventPayload(payload.getOffset() - startOffset, payload.getLength());
    } catch (UncheckedIOException e) {
      return NONE;
    }
  }

  private static Slice findPayload(WireReader field, FieldTree tree) {
    while (field.readField()) {
      FieldTree child = tree.findChild(field.getTag());
      if (child != null) {
        Slice payload =
            child.children.length == 0 ? field.getSlice() : findPayload(field.openMessage(), child);
        if (!payload.isEmpty()) {
          return payload;
        }
      }
    }
    return Slice.EMPTY;
  }

  public static byte[] buildOutline(byte[] event) {
    return buildOutline(ByteBuffer.wrap(event));
  }

  public static byte[] buildOutline(ByteBuffer event) {
    EventPayload payload = findPayload(event);
    byte[] remainder = new byte[event.remaining() - payload.length];
    event.get(event.position(), remainder, 0, payload.offset);
    event.get(
        event.position() + payload.offset + payload.length,
        remainder,
        payload.offset,
        remainder.length - payload.offset);
    return payload.convertToOutline(remainder);
  }

  /**
   * Corrects, in place, the lengths of the enclosing fields in {@code remainder}, which is an event
   * without the bytes of this range. Each varint keeps its width, which Protobuf permits.
   */
  public byte[] convertToOutline(byte[] remainder) {
    CodedInputStream input = CodedInputStream.newInstance(remainder);
    try {
      while (length > 0 && input.getTotalBytesRead() < offset) {
        int tag = input.readTag();
        if (!isLengthDelimited(tag)) {
          input.skipField(tag);
          continue;
        }
        int lengthOffset = input.getTotalBytesRead();
        int fieldLength = input.readRawVarint32();
        int fieldOffset = input.getTotalBytesRead();
        if (fieldOffset + fieldLength <= offset) {
          input.skipRawBytes(fieldLength);
        } else {
          overwriteVarint(remainder, lengthOffset, fieldOffset, fieldLength - length);
        }
      }
    } catch (IOException e) {
      throw new IllegalArgumentException("The event has no payload at offset=" + offset, e);
    }
    return remainder;
  }

  private static void overwriteVarint(byte[] bytes, int startOffset, int endOffset, int value) {
    for (int index = startOffset; index < endOffset; index++, value >>>= 7) {
      bytes[index] = (byte) ((value & 0x7f) | (bytes[index] & 0x80));
    }
  }

  private static boolean isLengthDelimited(int tag) {
    return WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED;
  }

  private static FieldTree nestField(int fieldNumber, FieldTree child) {
    return new FieldTree(Map.of(fieldNumber, child));
  }
}
