package dev.baton.protocol.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.TSFBuilder;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Creates the parsers for users' and providers' JSON, whose keys may be data. Jackson keeps the
 * keys of all parsers of a factory in one table, which retains them and fails if many hashes
 * collide. Here each parser has its own table, which grows instead. Without a table, Jackson would
 * report no byte offsets and would replace malformed UTF-8.
 */
public final class JsonParserFactory {
  /** Bounds a shared table like that of one document of this size. */
  static final int MAX_SHARED_BYTES = 256 << 10;

  private record SharedTable(JsonFactory factory, AtomicLong parsedBytes) {}

  private final JsonFactory template;
  private final boolean sharesKeys;
  private volatile @Nullable SharedTable sharedTable;

  public JsonParserFactory(TSFBuilder<?, ?> settings) {
    this(
        settings
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
            .build(),
        /* sharesKeys= */ false);
  }

  private JsonParserFactory(JsonFactory template, boolean sharesKeys) {
    this.template = template;
    this.sharesKeys = sharesKeys;
  }

  /**
   * Returns a factory whose parsers share a table until they have read {@link #MAX_SHARED_BYTES}.
   * Filling a new table takes about a third of the time of mapping a document of 1 KB.
   */
  JsonParserFactory withSharedKeys() {
    return new JsonParserFactory(template, /* sharesKeys= */ true);
  }

  void clearSharedKeys() {
    sharedTable = null;
  }

  public JsonParser createParser(byte[] json) throws IOException {
    if (!sharesKeys || json.length > MAX_SHARED_BYTES) {
      return template.copy().createParser(json);
    }
    SharedTable table = sharedTable;
    if (table == null || table.parsedBytes().addAndGet(json.length) > MAX_SHARED_BYTES) {
      table = new SharedTable(template.copy(), new AtomicLong(json.length));
      sharedTable = table;
    }
    return table.factory().createParser(json);
  }
}
