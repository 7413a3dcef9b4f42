package dev.baton.protocol.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Lets long-lived values share the short strings that repeat among them, such as names and codes.
 * The table is direct-mapped and takes no lock: a race only loses an entry.
 */
public final class StringCache {
  static final int MAX_STRING_LENGTH = 32;

  private static final int SLOT_COUNT = 1 << 12;

  private final @Nullable String[] slots = new String[SLOT_COUNT];

  /** The strings are parts of payloads, so the owner must call this regularly. */
  public void clear() {
    Arrays.fill(slots, null);
  }

  public JsonParser wrapParser(JsonParser parser) {
    return new JsonParserDelegate(parser) {
      @Override
      public @Nullable String getText() throws IOException {
        return internString(super.getText());
      }

      @Override
      public @Nullable String getValueAsString() throws IOException {
        return internString(super.getValueAsString());
      }
    };
  }

  private @Nullable String internString(@Nullable String text) {
    if (text == null || text.length() > MAX_STRING_LENGTH) {
      return text;
    }
    int index = text.hashCode() & (SLOT_COUNT - 1);
    String cached = slots[index];
    if (text.equals(cached)) {
      return cached;
    }
    slots[index] = text;
    return text;
  }
}
