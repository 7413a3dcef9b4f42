package dev.baton.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.baton.protocol.HistoryEvent;
import dev.baton.server.config.SecurityConfig.Mode;
import dev.baton.server.http.document.EventDocuments;
import dev.baton.server.http.document.JsonOutput;
import dev.baton.server.http.exchange.HttpLimits;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class EventSchemaTest {
  @Test
  void openApiDocumentHasEveryFieldOfEveryEvent(@TempDir Path directory) throws Exception {
    JsonNode properties;
    try (var api = new ApiFixture(directory, Mode.INSECURE, HttpLimits.DEFAULT)) {
      properties = api.getJson("/openapi.json").at("/components/schemas/Event/properties");
    }

    for (FieldDescriptor kind : HistoryEvent.getDescriptor().getOneofs().getFirst().getFields()) {
      HistoryEvent.Builder event = HistoryEvent.newBuilder().setTimeMillis(1);
      event.setField(kind, createValue(event, kind));
      String document =
          JsonOutput.renderObject(json -> EventDocuments.writeEvent(json, event.build(), true))
              .toString();

      assertThat(ImmutableList.copyOf(new ObjectMapper().readTree(document).fieldNames()))
          .as(kind.getName())
          .isSubsetOf(ImmutableList.copyOf(properties.fieldNames()));
    }
  }

  /** Returns a value other than the default, so that no optional field is omitted. */
  private static Object createValue(Message.Builder parent, FieldDescriptor field) {
    return switch (field.getJavaType()) {
      case INT -> 1;
      case LONG -> 1L;
      case FLOAT -> 1f;
      case DOUBLE -> 1d;
      case BOOLEAN -> true;
      case STRING -> "text";
      case BYTE_STRING -> ByteString.copyFromUtf8(field.getName().equals("input") ? "{}" : "text");
      case ENUM -> field.getEnumType().getValues().get(1);
      case MESSAGE -> createMessage(parent.newBuilderForField(field));
    };
  }

  private static Message createMessage(Message.Builder message) {
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      if (field.isRepeated()) {
        message.addRepeatedField(field, createValue(message, field));
      } else {
        message.setField(field, createValue(message, field));
      }
    }
    return message.build();
  }
}
