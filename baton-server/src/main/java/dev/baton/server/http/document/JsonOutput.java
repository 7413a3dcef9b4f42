package dev.baton.server.http.document;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.core.util.JsonGeneratorDelegate;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.protocol.Attribution;
import io.vertx.core.buffer.Buffer;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;

/** A JSON generator that copies payloads into the document without decoding them. */
public final class JsonOutput extends JsonGeneratorDelegate {
  private static final int DEFAULT_CAPACITY_BYTES = 512;

  private static final JsonFactory FACTORY =
      JsonFactory.builder().enable(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8).build();

  private final Buffer output;

  /** Writes a part of a document. */
  @FunctionalInterface
  public interface Content {
    void writeContent(JsonOutput json) throws IOException;
  }

  /** Writes the fields of the object that represents a {@code T}. */
  @FunctionalInterface
  public interface Format<T> {
    void writeFields(JsonOutput json, T value) throws IOException;
  }

  private JsonOutput(Buffer output) throws IOException {
    super(FACTORY.createGenerator(new BufferOutputStream(output)));
    this.output = output;
  }

  public static Buffer renderObject(Content fields) {
    return renderObject(DEFAULT_CAPACITY_BYTES, fields);
  }

  public static Buffer renderObject(int capacityBytes, Content fields) {
    Buffer buffer = Buffer.buffer(capacityBytes);
    writeDocument(
        buffer,
        json -> {
          json.writeStartObject();
          fields.writeContent(json);
          json.writeEndObject();
        });
    return buffer;
  }

  /** Returns a generator for several calls of {@link #renderValue}. */
  static JsonOutput createForValues(int capacityBytes) throws IOException {
    var json = new JsonOutput(Buffer.buffer(capacityBytes));
    json.setRootValueSeparator(null);
    return json;
  }

  ByteString renderValue(Content value) throws IOException {
    int startOffset = output.length();
    value.writeContent(this);
    flush();
    return UnsafeByteOperations.unsafeWrap(output.getBytes(startOffset, output.length()));
  }

  private static void writeDocument(Buffer output, Content value) {
    try (var json = new JsonOutput(output)) {
      value.writeContent(json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public <T> void writeObjects(String name, Collection<T> values, Format<T> format)
      throws IOException {
    writeArrayFieldStart(name);
    for (T value : values) {
      writeStartObject();
      format.writeFields(this, value);
      writeEndObject();
    }
    writeEndArray();
  }

  /** Writes an array of strings or numbers. */
  public void writeScalars(String name, Collection<?> values) throws IOException {
    writeArrayFieldStart(name);
    for (Object value : values) {
      writeObject(value);
    }
    writeEndArray();
  }

  /** Omits an empty attribution. */
  public void writeAttribution(String name, Attribution attribution) throws IOException {
    if (!attribution.getActor().isEmpty()) {
      writeObjectFieldStart(name);
      writeStringField("actor", attribution.getActor());
      writeOptionalText("reason", attribution.getReason());
      writeEndObject();
    }
  }

  void writeTextMap(String name, Map<String, String> entries) throws IOException {
    writeObjectFieldStart(name);
    for (Map.Entry<String, String> entry : new TreeMap<>(entries).entrySet()) {
      writeStringField(entry.getKey(), entry.getValue());
    }
    writeEndObject();
  }

  void writeOptionalText(String name, String text) throws IOException {
    if (!text.isEmpty()) {
      writeStringField(name, text);
    }
  }

  /** For the fields of steps, which are most of what the API renders. */
  void writeOptionalText(SerializableString name, String text) throws IOException {
    if (!text.isEmpty()) {
      writeFieldName(name);
      writeString(text);
    }
  }

  public void writeOptionalNumber(String name, long number) throws IOException {
    if (number != 0) {
      writeNumberField(name, number);
    }
  }

  void writeOptionalTime(String name, long epochMillis) throws IOException {
    if (epochMillis != 0) {
      byte[] time = Timestamps.formatTime(epochMillis);
      writeFieldName(name);
      writeRawUTF8String(time, 0, time.length);
    }
  }

  /** Embeds {@code json}, which this API has validated. */
  void writeValidatedJson(String name, ByteString json) throws IOException {
    writeFieldName(name);
    writeValidatedJson(json);
  }

  /** Embeds one value, or several elements of the current array. */
  void writeValidatedJson(ByteString json) throws IOException {
    writeRawValue("");
    flush();
    output.setBytes(output.length(), json.asReadOnlyByteBuffer());
  }

  /**
   * Embeds bytes from a provider or a worker. If they are not JSON, the field is a string, and the
   * field {@code name_encoding} is "text" or "base64". An empty payload is omitted.
   */
  void writePayload(String name, ByteString payload) throws IOException {
    if (payload.isEmpty()) {
      return;
    }
    if (!payload.isValidUtf8()) {
      writeBinaryField(name, payload.toByteArray());
      writeStringField(name + "_encoding", "base64");
    } else if (EmbeddableJson.isOneValue(payload)) {
      writeValidatedJson(name, payload);
    } else {
      writeStringField(name, payload.toStringUtf8());
      writeStringField(name + "_encoding", "text");
    }
  }

  private static final class BufferOutputStream extends OutputStream {
    private final Buffer buffer;

    BufferOutputStream(Buffer buffer) {
      this.buffer = buffer;
    }

    @Override
    public void write(int value) {
      buffer.appendByte((byte) value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      buffer.appendBytes(bytes, offset, length);
    }
  }
}
