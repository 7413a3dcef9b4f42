package dev.baton.storage.store;

import com.google.protobuf.ByteString;
import dev.baton.core.port.Keyspace;
import dev.baton.core.state.StateKeys;
import java.util.List;

/** The keys in [{@code fromKey}, {@code toKey}) of one keyspace. */
public record KeyRange(Keyspace keyspace, ByteString fromKey, ByteString toKey) {
  // Every key outside the history starts with an ASCII tag.
  private static final ByteString END_KEY = ByteString.copyFrom(new byte[] {(byte) 0xff});

  public static final KeyRange LIVE = new KeyRange(Keyspace.LIVE, ByteString.EMPTY, END_KEY);
  public static final KeyRange INDEX = new KeyRange(Keyspace.INDEX, ByteString.EMPTY, END_KEY);

  /** Returns the ranges that apply reads: everything but the history. */
  public static List<KeyRange> listStateRanges() {
    return List.of(LIVE, INDEX);
  }

  public static KeyRange forHistory(long instance) {
    return new KeyRange(
        Keyspace.HISTORY,
        ByteString.copyFrom(StateKeys.encodeEventKey(instance, 0)),
        ByteString.copyFrom(StateKeys.encodeEventKey(instance + 1, 0)));
  }

  public static KeyRange forIndex(byte[] fromKey, byte[] toKey) {
    return new KeyRange(Keyspace.INDEX, ByteString.copyFrom(fromKey), ByteString.copyFrom(toKey));
  }

  public boolean isSingleKey() {
    return toKey.size() == fromKey.size() + 1
        && toKey.byteAt(fromKey.size()) == 0
        && toKey.startsWith(fromKey);
  }

  /** Returns the remainder of this range after {@code key}. */
  public KeyRange resumeAfter(ByteString key) {
    return new KeyRange(
        keyspace, ByteString.copyFrom(StateKeys.computeSuccessor(key.toByteArray())), toKey);
  }
}
