package dev.baton.replica.catchup;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.Mutation;
import dev.baton.core.port.StateReader;
import dev.baton.replica.format.IndexRange;
import dev.baton.replica.format.ReadRangesRequest;
import dev.baton.replica.format.ReadRangesResponse;
import dev.baton.storage.store.KeyRange;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/** Reads ranges of the index into messages, and decodes those. */
final class IndexRanges {

  /** A view's lookups wait for the read of one range, and a shard's writes for its import. */
  private static final int MAX_RANGE_BYTES = 64 << 10;

  private static final int MAX_RESPONSE_BYTES = 2 << 20;

  private IndexRanges() {}

  static IndexRange encodeRange(KeyRange range) {
    return IndexRange.newBuilder().setFromKey(range.fromKey()).setToKey(range.toKey()).build();
  }

  /** Copies the keys, which share the memory of their whole message. */
  static KeyRange decodeRange(IndexRange range) {
    return KeyRange.forIndex(range.getFromKey().toByteArray(), range.getToKey().toByteArray());
  }

  static List<Mutation> decodeRecords(
      Keyspace keyspace, List<ByteString> keys, List<ByteString> values) {
    return IntStream.range(0, keys.size())
        .mapToObj(
            index ->
                new Mutation(
                    keyspace, keys.get(index).toByteArray(), values.get(index).toByteArray()))
        .toList();
  }

  static ReadRangesResponse readRanges(StateReader view, ReadRangesRequest request) {
    var response = ReadRangesResponse.newBuilder();
    var remainingRanges = new ArrayDeque<>(request.getRangesList());
    int sizeBytes = 0;
    while (!remainingRanges.isEmpty() && sizeBytes < MAX_RESPONSE_BYTES) {
      IndexRange requested = remainingRanges.removeFirst();
      IndexRange result = readRange(view, requested);
      response.addRanges(result);
      sizeBytes += result.getSerializedSize();
      if (request.getBulk() && !result.getToKey().equals(requested.getToKey())) {
        remainingRanges.addFirst(requested.toBuilder().setFromKey(result.getToKey()).build());
      }
    }
    return response.build();
  }

  /** The result ends before {@code range} if that is large. */
  private static IndexRange readRange(StateReader view, IndexRange range) {
    IndexRange.Builder result = range.toBuilder();
    var sizeBytes = new AtomicInteger();
    BiPredicate<byte[], byte[]> visitor =
        (key, value) -> {
          if (sizeBytes.getAndAdd(key.length + value.length) >= MAX_RANGE_BYTES) {
            result.setToKey(UnsafeByteOperations.unsafeWrap(key));
            return false;
          }
          result
              .addKeys(UnsafeByteOperations.unsafeWrap(key))
              .addValues(UnsafeByteOperations.unsafeWrap(value));
          return true;
        };
    byte[] fromKey = range.getFromKey().toByteArray();
    if (!decodeRange(range).isSingleKey()) {
      view.scan(Keyspace.INDEX, fromKey, range.getToKey().toByteArray(), visitor);
      return result.build();
    }
    byte[] value = view.get(Keyspace.INDEX, fromKey);
    if (value != null) {
      var _ = visitor.test(fromKey, value);
    }
    return result.build();
  }
}
