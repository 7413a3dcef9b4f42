package dev.baton.storage.store;

import com.google.protobuf.ByteString;
import dev.baton.core.port.Keyspace;
import dev.baton.core.state.StateKeys;

/** The keys in [{@code fromKey}, {@code toKey}) of one keyspace. */
public record KeyRange(Keyspace keyspace, ByteString fromKey, ByteString toKey) {
  static final ByteString END_KEY = ByteString.copyFrom(Database.END_KEY);

  static KeyRange forIndexPrefix(byte[] prefix) {
    return new KeyRange(
        Keyspace.INDEX,
        ByteString.copyFrom(prefix),
        ByteString.copyFrom(StateKeys.computePrefixEnd(prefix)));
  }

  public static KeyRange forHistory(long instance) {
    return new KeyRange(
        Keyspace.HISTORY,
        ByteString.copyFrom(StateKeys.encodeEventKey(instance, 0)),
        ByteString.copyFrom(StateKeys.encodeEventKey(instance + 1, 0)));
  }

  /** Returns the remainder of this range after {@code key}. */
  public KeyRange resumeAfter(ByteString key) {
    return new KeyRange(
        keyspace, ByteString.copyFrom(StateKeys.computeSuccessor(key.toByteArray())), toKey);
  }
}
