package dev.baton.sdk;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * As the type of an input, body, reply or signal: the bytes, without parsing or validation.
 *
 * @param omissionReason null unless this is a reply whose body was omitted
 */
public record JsonPayload(ByteString bytes, @Nullable String omissionReason) {
  public JsonPayload(ByteString bytes) {
    this(bytes, null);
  }

  /**
   * Returns the bytes.
   *
   * @throws IllegalStateException if this is a reply whose body was omitted
   */
  @Override
  public ByteString bytes() {
    if (omissionReason != null) {
      throw new IllegalStateException(omissionReason);
    }
    return bytes;
  }
}
