package dev.baton.testkit;

import dev.baton.protocol.ProviderRequest;
import dev.baton.sdk.runtime.Payloads;

/**
 * A request that a stubbed provider received.
 *
 * @param effectKey empty for a query
 */
public record StubCall(ProviderRequest request, String effectKey) {
  /** Returns the method and the path, such as {@code POST /holds}. */
  public String getRequestLine() {
    return request.getMethod() + " " + request.getPath();
  }

  /** Returns the body as UTF-8 text, such as XML or a form. {@link #request} has its bytes. */
  public String getBodyText() {
    return request.getBody().toStringUtf8();
  }

  public <T> T readBody(Class<T> type) {
    return Payloads.decodeValue(request.getBody(), type);
  }
}
