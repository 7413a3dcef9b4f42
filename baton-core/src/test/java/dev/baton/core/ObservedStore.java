package dev.baton.core;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.baton.core.port.EventRun;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.port.StateStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/** A store that records its reads, and fails scans of the history on request. */
final class ObservedStore implements StateStore {
  final List<ByteString> readKeys = new ArrayList<>();
  long scannedHistoryBytes;
  boolean isHistoryReadable = true;
  private final StateStore delegate;
  private Consumer<byte[]> readListener = key -> readKeys.add(ByteString.copyFrom(key));

  ObservedStore(StateStore delegate) {
    this.delegate = delegate;
  }

  @Override
  public byte[] get(Keyspace keyspace, byte[] key) {
    readListener.accept(key);
    return delegate.get(keyspace, key);
  }

  /** Returns the keys that {@code action} has read, and leaves them out of {@link #readKeys}. */
  List<ByteString> captureReads(Runnable action) {
    Consumer<byte[]> previousListener = readListener;
    List<ByteString> keys = new ArrayList<>();
    readListener = key -> keys.add(ByteString.copyFrom(key));
    try {
      action.run();
    } finally {
      readListener = previousListener;
    }
    return keys;
  }

  @Override
  public void scan(
      Keyspace keyspace, byte[] fromKey, byte[] toKey, BiPredicate<byte[], byte[]> visitor) {
    boolean isHistory = keyspace == Keyspace.HISTORY;
    checkState(isHistoryReadable || !isHistory, "Checksum mismatch");
    delegate.scan(
        keyspace,
        fromKey,
        toKey,
        (key, value) -> {
          scannedHistoryBytes += isHistory ? value.length : 0;
          return visitor.test(key, value);
        });
  }

  @Override
  public void appendEvents(List<EventRun> runs) {
    delegate.appendEvents(runs);
  }

  @Override
  public void write(long appliedIndex, List<Mutation> mutations) {
    delegate.write(appliedIndex, mutations);
  }
}
