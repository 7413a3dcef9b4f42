package dev.baton.gateway.spi;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import dev.baton.gateway.config.HttpSyntax;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * An HTTP request. The constructor rejects anything that could change the framing of the message.
 *
 * @param target the percent-encoded path and query
 * @param headers by lower-case name
 */
public record OutboundRequest(
    String method, String target, Map<String, String> headers, ByteString body) {
  public OutboundRequest {
    checkArgument(HttpSyntax.isMethod(method), "method must consist of upper-case letters");
    checkArgument(
        HttpSyntax.isRequestTarget(target), "path must start with one / and be percent-encoded");
    headers.forEach(
        (name, value) -> {
          checkArgument(HttpSyntax.isToken(name), "a header name contains an invalid character");
          checkArgument(
              name.equals(Ascii.toLowerCase(name)), "header name %s must be lower-case", name);
          checkArgument(
              HttpSyntax.isHeaderValue(value),
              "header %s must be printable ASCII without a leading or trailing space",
              name);
        });
    headers = Collections.unmodifiableMap(headers);
  }

  /** Returns a copy in which the header {@code name} has {@code value}. */
  public OutboundRequest withHeader(String name, String value) {
    Map<String, String> newHeaders = new LinkedHashMap<>(headers);
    newHeaders.put(Ascii.toLowerCase(name), value);
    return new OutboundRequest(method, target, newHeaders, body);
  }

  /** Omits everything that can hold credentials. */
  @Override
  public String toString() {
    return "OutboundRequest[method=%s, headerNames=%s]".formatted(method, headers.keySet());
  }
}
