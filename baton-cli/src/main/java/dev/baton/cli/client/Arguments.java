package dev.baton.cli.client;

import static com.google.common.base.Preconditions.checkArgument;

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
      return JsonCodec.PAYLOAD.readTree(json);
    } catch (InvalidJsonException e) {
      throw new IllegalArgumentException(name + " is not valid JSON: " + e.getMessage(), e);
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
