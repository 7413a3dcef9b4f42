package dev.baton.protocol.plan;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonPointer;
import com.google.protobuf.ByteString;
import dev.baton.protocol.Header;
import dev.baton.protocol.ProviderRequest;
import dev.baton.protocol.RequestValues;
import dev.baton.protocol.ValueReference;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Parses one {@code effect}, {@code query} or {@code compensation} object. */
final class RequestParser {

  private final JsonCursor cursor;
  private final ProviderRequest.Builder request = ProviderRequest.newBuilder();
  private final RequestValues.Builder values = RequestValues.newBuilder();

  private RequestParser(JsonCursor cursor) {
    this.cursor = cursor;
  }

  static RequestTemplate parseRequest(JsonCursor cursor, String defaultMethod) throws IOException {
    return new RequestParser(cursor).readRequest(defaultMethod);
  }

  private RequestTemplate readRequest(String defaultMethod) throws IOException {
    request.setMethod(defaultMethod);
    Set<String> fields = cursor.readObject(this::readField);
    checkArgument(fields.contains("provider"), "\"provider\" is required");
    checkArgument(fields.contains("path"), "\"path\" is required");
    if (fields.contains("text_body")) {
      checkArgument(!fields.contains("body"), "\"body\" and \"text_body\" exclude each other");
      checkArgument(fields.contains("content_type"), "\"text_body\" requires \"content_type\"");
    }
    checkArgument(
        values.getBodyValuesCount() == 0 || fields.contains("body"),
        "\"body_values\" requires \"body\"");
    for (ValueReference reference : values.getPathValuesList()) {
      String name = reference.getTarget();
      checkArgument(
          request.getPath().contains("{" + name + "}"), "the path has no placeholder {%s}", name);
    }
    var template = new RequestTemplate(request.build(), values.build());
    template.createSample(); // Throws if a value has no valid location.
    return template;
  }

  private void readField(String fieldName) throws IOException {
    switch (fieldName) {
      case "provider" -> request.setProvider(cursor.readName());
      case "method" -> request.setMethod(cursor.readName());
      case "path" -> request.setPath(cursor.readString());
      case "headers" ->
          cursor.readObject(
              name ->
                  request.addHeaders(
                      Header.newBuilder().setName(name).setValue(cursor.readString())));
      case "content_type" -> request.setContentType(cursor.readString());
      case "body" -> readBody();
      case "text_body" -> request.setBody(ByteString.copyFromUtf8(cursor.readString()));
      case "path_values" ->
          cursor.readObject(name -> values.addPathValues(readReference(cursor, name)));
      case "body_values" ->
          cursor.readObject(
              target -> values.addBodyValues(readReference(cursor, checkPointer(target))));
      default ->
          throw JsonCursor.rejectField(
              fieldName,
              "provider, method, path, headers, content_type, body, text_body, path_values or body_values");
    }
  }

  private void readBody() throws IOException {
    int offset = cursor.getValueOffset();
    request.setBody(cursor.readRawValue());
    request.getBodyInInputBuilder().setOffset(offset).setLength(request.getBody().size());
  }

  static ValueReference readReference(JsonCursor cursor, String target) throws IOException {
    Map<String, String> fields = new HashMap<>();
    cursor.readObject(
        name -> {
          switch (name) {
            case "step", "pointer" -> fields.put(name, cursor.readString());
            default -> throw JsonCursor.rejectField(name, "step or pointer");
          }
        });
    String stepName = fields.get("step");
    checkArgument(stepName != null, "\"step\" is required");
    return ValueReference.newBuilder()
        .setTarget(JsonCursor.checkText(target))
        .setStepName(stepName)
        .setPointer(checkPointer(fields.getOrDefault("pointer", "")))
        .build();
  }

  static String checkPointer(String pointer) {
    return JsonPointer.compile(pointer).toString();
  }
}
