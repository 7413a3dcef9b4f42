package dev.baton.protocol.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.TSFBuilder;
import java.io.IOException;

/**
 * Creates the parsers for users' and providers' JSON, whose keys may be data. Jackson keeps the
 * keys of all parsers of a factory in one table, which retains them and fails if many hashes
 * collide. Here each parser has its own table, which grows instead. Without a table, Jackson would
 * report no byte offsets and would replace malformed UTF-8.
 */
public final class JsonParserFactory {
  private final JsonFactory template;

  public JsonParserFactory(TSFBuilder<?, ?> settings) {
    template =
        settings
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
            .build();
  }

  public JsonParser createParser(byte[] json) throws IOException {
    return template.copy().createParser(json);
  }
}
