package dev.baton.gateway.spi;

import com.google.protobuf.ByteString;
import dev.baton.protocol.ProviderResponse;
import java.util.Map;

/**
 * An HTTP response.
 *
 * @param headers by lower-case name; a repeated header has its first value
 * @param bodyOmitted the body exceeded a limit or was cut off, and {@code body} is empty, or is
 *     JSON without its large values
 */
public record ProviderReply(
    int statusCode, Map<String, String> headers, ByteString body, boolean bodyOmitted) {
  /** Returns the part of the reply that the journal saves. */
  public ProviderResponse toResponse() {
    String contentType = headers.getOrDefault("content-type", "");
    return ProviderResponse.newBuilder()
        .setStatusCode(statusCode)
        .setContentType(contentType.equals("application/json") ? "" : contentType)
        .setBody(body)
        .setBodyOmitted(bodyOmitted)
        .build();
  }
}
