package dev.baton.protocol.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Shares very short strings, such as currency, country and airport codes, among all mapped values.
 * A waiting task would otherwise retain two objects for each.
 */
final class CodeInterningParser extends JsonParserDelegate {
  private static final int MAX_CODE_LENGTH = 4;

  /**
   * By hash code. An entry is never replaced, and races are harmless because strings are immutable.
   */
  private static final @Nullable String[] CODES = new String[1 << 16];

  CodeInterningParser(JsonParser parser) {
    super(parser);
  }

  @Override
  public @Nullable String getText() throws IOException {
    String text = super.getText();
    if (text == null || text.length() > MAX_CODE_LENGTH) {
      return text;
    }
    int index = text.hashCode() & (CODES.length - 1);
    String code = CODES[index];
    if (code == null) {
      CODES[index] = text;
    }
    return text.equals(code) ? code : text;
  }
}
