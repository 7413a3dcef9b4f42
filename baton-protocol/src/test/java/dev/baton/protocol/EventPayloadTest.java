package dev.baton.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventPayloadTest {
  /** Also fails for a new bytes field of an event, which must be classified. */
  @ParameterizedTest
  @ValueSource(ints = {1, 127, 128, 20_000})
  void removesEveryBytesFieldAndKeepsTheOthers(int payloadBytes) throws IOException {
    List<List<FieldDescriptor>> paths = listBytesFields(HistoryEvent.getDescriptor());
    // The history holds this value in the completion only.
    paths.removeIf(path -> path.getLast().getName().equals("local_value"));
    assertThat(paths).hasSizeGreaterThanOrEqualTo(7);

    for (List<FieldDescriptor> path : paths) {
      byte[] event = buildMessage(HistoryEvent.newBuilder(), path, payloadBytes).toByteArray();

      assertThat(HistoryEvent.parseFrom(EventPayload.buildOutline(event)))
          .as("%s", path)
          .isEqualTo(buildMessage(HistoryEvent.newBuilder(), path, 0));
    }
  }

  private static List<List<FieldDescriptor>> listBytesFields(Descriptor type) {
    List<List<FieldDescriptor>> paths = new ArrayList<>();
    for (FieldDescriptor field : type.getFields()) {
      if (field.getType() == FieldDescriptor.Type.BYTES) {
        paths.add(new ArrayList<>(List.of(field)));
      } else if (field.getType() == FieldDescriptor.Type.MESSAGE && !field.isRepeated()) {
        for (List<FieldDescriptor> path : listBytesFields(field.getMessageType())) {
          path.addFirst(field);
          paths.add(path);
        }
      }
    }
    return paths;
  }

  private static Message buildMessage(
      Message.Builder message, List<FieldDescriptor> path, int payloadBytes) {
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      if (field.getType() == FieldDescriptor.Type.STRING && !field.isRepeated()) {
        message.setField(field, field.getName());
      } else if (field.getType() == FieldDescriptor.Type.UINT32 && !field.isRepeated()) {
        message.setField(field, 300);
      }
    }
    FieldDescriptor field = path.getFirst();
    Object value =
        path.size() == 1
            ? ByteString.copyFrom(new byte[payloadBytes])
            : buildMessage(
                message.newBuilderForField(field), path.subList(1, path.size()), payloadBytes);
    return message.setField(field, value).build();
  }
}
