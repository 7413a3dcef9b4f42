package dev.baton.gateway.http;

import com.google.common.base.Ascii;
import dev.baton.gateway.spi.ProviderReply;

/** gRPC answers 200 to every call, and reports the outcome in a trailer. */
public final class GrpcStatus {
  static final String FIELD_NAME = "grpc-status";
  static final String OK = "0";

  private GrpcStatus() {}

  /** Returns whether {@code reply} has an error status, or is a gRPC reply without a status. */
  public static boolean isUnsuccessful(ProviderReply reply) {
    String status = reply.headers().get(FIELD_NAME);
    if (status != null) {
      return !status.equals(OK);
    }
    String contentType = Ascii.toLowerCase(reply.headers().getOrDefault("content-type", ""));
    return contentType.startsWith("application/grpc")
        && !contentType.startsWith("application/grpc-web");
  }
}
