package dev.baton.server.http.exchange;

import com.google.common.base.Utf8;
import dev.baton.protocol.Limits;

/** A refusal that the client receives as a problem document. It has no stack trace. */
public final class ApiException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final ErrorCode code;

  public ApiException(ErrorCode code, String detail) {
    super(detail, null, false, false);
    this.code = code;
  }

  public static ApiException rejectRequest(String detail) {
    return new ApiException(ErrorCode.INVALID_REQUEST, detail);
  }

  /** Returns {@code name} if it is within the length limit of IDs and names. */
  static String checkNameLength(String description, String name) {
    return checkLength(description, name, Limits.MAX_NAME_BYTES);
  }

  static String checkLength(String description, String text, int maxBytes) {
    int byteCount;
    try {
      byteCount = Utf8.encodedLength(text);
    } catch (IllegalArgumentException e) {
      throw rejectRequest(description + " is not valid Unicode: " + e.getMessage());
    }
    if (byteCount > maxBytes) {
      throw new ApiException(
          ErrorCode.LIMIT_EXCEEDED,
          "%s has %d bytes of UTF-8, and the limit is %d"
              .formatted(description, byteCount, maxBytes));
    }
    return text;
  }

  public ErrorCode getCode() {
    return code;
  }
}
