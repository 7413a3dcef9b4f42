package dev.baton.sdk;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.baton.sdk.runtime.Payloads;

/**
 * A provider's reply as received. Use it as the reply type to read a body that is not JSON.
 *
 * @param statusCode 0 if an operator or a webhook supplied the outcome without one
 * @param bodyOmitted the body exceeded the payload or history limit, or was truncated, and was not
 *     saved
 */
public record ProviderReply(
    int statusCode, String contentType, ByteString body, boolean bodyOmitted) {
  /** Maps the JSON body to {@code type}. */
  public <T> T readBody(Class<T> type) {
    checkState(
        !bodyOmitted, "The reply body exceeded the payload or history limit, or was truncated");
    return Payloads.decodeValue(body, type);
  }
}
