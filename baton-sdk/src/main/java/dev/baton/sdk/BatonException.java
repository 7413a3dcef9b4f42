package dev.baton.sdk;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.baton.protocol.json.InvalidJsonException;
import dev.baton.protocol.json.JsonCodec;
import java.net.http.HttpResponse;
import org.jspecify.annotations.Nullable;

/** A request of a {@link BatonClient} was refused, or no server confirmed it in time. */
public final class BatonException extends RuntimeException {
  /** No server gave a definite reply. The request may have been saved, and is safe to repeat. */
  public static final String UNAVAILABLE = "UNAVAILABLE";

  private static final long serialVersionUID = 1;

  private final String code;
  private final String detail;

  public BatonException(String code, String detail, @Nullable Throwable cause) {
    super(code + ": " + detail, cause);
    this.code = code;
    this.detail = detail;
  }

  static BatonException parseProblem(HttpResponse<byte[]> response) {
    String defaultCode = "HTTP_" + response.statusCode();
    try {
      JsonNode problem = JsonCodec.ENVELOPE.readTree(ByteString.copyFrom(response.body()));
      return new BatonException(
          problem.path("code").asText(defaultCode), problem.path("detail").asText(), null);
    } catch (InvalidJsonException e) {
      return new BatonException(
          defaultCode, "The reply of " + response.uri() + " is not a problem document", e);
    }
  }

  String getDetail() {
    return detail;
  }

  /** Returns the API's error code, such as {@code TASK_ID_CONFLICT}, or {@link #UNAVAILABLE}. */
  public String getCode() {
    return code;
  }
}
