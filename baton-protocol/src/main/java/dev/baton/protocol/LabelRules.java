package dev.baton.protocol;

import com.google.common.base.Utf8;
import org.jspecify.annotations.Nullable;

/** The rules for labels that start requests and task code share. */
public final class LabelRules {
  public static final int MAX_LABEL_COUNT = 32;

  private LabelRules() {}

  /** Returns why the label is invalid, or null. A filter separates key and value with {@code =}. */
  public static @Nullable String findError(String key, String value) {
    if (Utf8.encodedLength(key) > Limits.MAX_NAME_BYTES) {
      return "A label key exceeds the limit of %d bytes".formatted(Limits.MAX_NAME_BYTES);
    }
    if (key.isEmpty() || key.contains("=")) {
      return "Label key '%s' must not be empty or contain '='".formatted(key);
    }
    return Utf8.encodedLength(value) <= Limits.MAX_NAME_BYTES
        ? null
        : "The value of label '%s' exceeds the limit of %d bytes"
            .formatted(key, Limits.MAX_NAME_BYTES);
  }
}
