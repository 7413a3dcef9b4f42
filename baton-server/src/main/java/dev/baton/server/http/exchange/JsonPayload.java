package dev.baton.server.http.exchange;

import com.fasterxml.jackson.core.JsonParser;
import com.google.protobuf.ByteString;
import dev.baton.protocol.Limits;
import java.io.IOException;

/**
 * A JSON value within the payload limits.
 *
 * @param source the bytes as the client wrote them
 * @param digest of the {@link CanonicalForm}
 */
public record JsonPayload(ByteString source, ByteString digest) {
  /** Consumes the value at the current token of {@code parser}, which reads {@code document}. */
  static JsonPayload readPayload(String name, JsonParser parser, ByteString document)
      throws IOException {
    int startOffset = (int) parser.currentTokenLocation().getByteOffset();
    // After a top-level number the parser has also consumed the following whitespace.
    int numberLength = parser.currentToken().isNumeric() ? parser.getTextLength() : 0;
    ByteString digest = CanonicalForm.computeDigest(parser);
    int byteCount =
        numberLength > 0
            ? numberLength
            : (int) parser.currentLocation().getByteOffset() - startOffset;
    if (byteCount > Limits.MAX_PAYLOAD_BYTES) {
      throw new ApiException(
          ErrorCode.PAYLOAD_TOO_LARGE,
          "%s has %d bytes, and the limit of a payload is %d bytes"
              .formatted(name, byteCount, Limits.MAX_PAYLOAD_BYTES));
    }
    return new JsonPayload(document.substring(startOffset, startOffset + byteCount), digest);
  }
}
