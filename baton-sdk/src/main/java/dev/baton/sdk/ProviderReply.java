package dev.baton.sdk;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import dev.baton.sdk.runtime.Payloads;
import java.util.Map;
import java.util.Optional;

/**
 * A provider's reply as received. Use it as the reply type to read a body that is not JSON.
 *
 * @param statusCode 0 if an operator or a webhook supplied the outcome without one
 * @param bodyOmitted the body exceeded the payload or history limit, or was truncated. {@code body}
 *     is then empty, or is JSON with the string {@code "baton:omitted"} in place of each large
 *     value
 * @param headers those that the request named, by lower-case name
 */
public record ProviderReply(
    int statusCode,
    String contentType,
    ByteString body,
    boolean bodyOmitted,
    Map<String, String> headers) {
  /** Creates a reply without headers. */
  public ProviderReply(int statusCode, String contentType, ByteString body, boolean bodyOmitted) {
    this(statusCode, contentType, body, bodyOmitted, Map.of());
  }

  /**
   * Returns the first value of a header that the request named with {@link
   * EffectRequest#withReplyHeader}. It is absent if it exceeded 4 KiB, or if the outcome came from
   * a status query, a webhook or an operator.
   */
  public Optional<String> getHeader(String name) {
    return Optional.ofNullable(headers.get(Ascii.toLowerCase(name)));
  }

  /** Maps the JSON body to {@code type}. Throws if that reads an omitted value. */
  public <T> T readBody(Class<T> type) {
    checkState(
        !(bodyOmitted && body.isEmpty()),
        "The reply body exceeded the payload or history limit, or was truncated");
    return bodyOmitted
        ? Payloads.decodeAbridgedValue(body, type)
        : Payloads.decodeValue(body, type);
  }
}
