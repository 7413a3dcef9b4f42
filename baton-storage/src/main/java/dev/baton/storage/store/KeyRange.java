package dev.baton.storage.store;

import com.google.protobuf.ByteString;
import dev.baton.core.port.Keyspace;
import dev.baton.core.state.StateKeys;
import java.util.List;
import java.util.stream.Stream;

/** The keys in [{@code fromKey}, {@code toKey}) of one keyspace. */
public record KeyRange(Keyspace keyspace, ByteString fromKey, ByteString toKey) {
  private static final ByteString END_KEY = ByteString.copyFrom(Database.END_KEY);

  /** Returns the ranges that apply reads: everything but the history. */
  public static List<KeyRange> listStateRanges() {
    return Stream.of(Keyspace.LIVE, Keyspace.INDEX)
        .map(keyspace -> new KeyRange(keyspace, ByteString.EMPTY, END_KEY))
        .toList();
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
