package dev.baton.core.query;

import dev.baton.protocol.QueryResult;
import java.util.function.Supplier;

/**
 * The remainder of a query, after it has captured the shard's state. Any thread may run it.
 *
 * @param isInline whether {@code reader} needs no store access and reads few bytes, so that it
 *     costs the shard's thread less than waking another thread
 */
public record PreparedQuery(Supplier<QueryResult> reader, boolean isInline) {
  static PreparedQuery createStoreRead(Supplier<QueryResult> reader) {
    return new PreparedQuery(reader, /* isInline= */ false);
  }

  /** Throws if the store fails. */
  public QueryResult readResult() {
    return reader.get();
  }
}
