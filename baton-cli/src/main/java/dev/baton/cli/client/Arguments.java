package dev.baton.cli.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.baton.protocol.Limits;
import dev.baton.protocol.json.InvalidJsonException;
import dev.baton.protocol.json.JsonCodec;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the values that command-line arguments hold or name. */
final class Arguments {
  static final String JSON_SYNTAX = "JSON text, @FILE, or @- for standard input.";

  private Arguments() {}

  static JsonNode readJson(String name, String argument) throws IOException {
    ByteString json =
        argument.startsWith("@")
            ? readFile(argument.substring(1))
            : ByteString.copyFromUtf8(argument);
    try {
      JsonNode value = JsonCodec.PAYLOAD.readTree(json);
      checkKeysAreDistinct(name, json);
      return value;
    } catch (InvalidJsonException e) {
      throw new IllegalArgumentException(name + " is not valid JSON: " + e.getMessage(), e);
    }
  }

  /** A tree keeps only the last value of a repeated key. */
  private static void checkKeysAreDistinct(String name, ByteString json) throws IOException {
    try (JsonParser parser = JsonCodec.PAYLOAD.createParser(json.toByteArray())) {
      parser.enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION).nextToken();
      parser.skipChildren();
    } catch (JsonParseException e) {
      throw new IllegalArgumentException(name + " is ambiguous: " + e.getOriginalMessage(), e);
    }
  }

  /** Reads standard input if {@code fileName} is a hyphen. */
  static ByteString readFile(String fileName) throws IOException {
    try (InputStream input =
        fileName.equals("-") ? System.in : Files.newInputStream(Path.of(fileName))) {
      byte[] content = input.readNBytes(Limits.MAX_PAYLOAD_BYTES + 1);
      checkArgument(
          content.length <= Limits.MAX_PAYLOAD_BYTES,
          "%s exceeds the limit of %s bytes",
          fileName,
          Limits.MAX_PAYLOAD_BYTES);
      return ByteString.copyFrom(content);
    }
  }
}
