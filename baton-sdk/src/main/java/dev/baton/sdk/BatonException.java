package dev.baton.sdk;

import org.jspecify.annotations.Nullable;

/** A request of a {@link BatonClient} was refused, or no server confirmed it in time. */
public final class BatonException extends RuntimeException {
  /** No server gave a definite reply. The request may have been saved, and is safe to repeat. */
  public static final String UNAVAILABLE = "UNAVAILABLE";

  private static final long serialVersionUID = 1;

  private final String code;

  BatonException(String code, String detail, @Nullable Throwable cause) {
    super(code + ": " + detail, cause);
    this.code = code;
  }

  /** Returns the API's error code, such as {@code TASK_ID_CONFLICT}, or {@link #UNAVAILABLE}. */
  public String getCode() {
    return code;
  }
}
