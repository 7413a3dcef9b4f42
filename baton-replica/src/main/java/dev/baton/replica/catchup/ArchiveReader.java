package dev.baton.replica.catchup;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.StateReader;
import dev.baton.replica.format.ArchiveRange;
import dev.baton.replica.format.ReadArchiveRequest;
import dev.baton.replica.format.ReadArchiveResponse;
import java.util.ArrayDeque;

/** Reads the records that a {@link ReadArchiveRequest} names. */
final class ArchiveReader {
  /** About 200 tasks of an expiry queue. */
  private static final int LOOKUP_RANGE_BYTES = 16 << 10;

  /** The receiver's writes wait for the import of one range. */
  private static final int BULK_RANGE_BYTES = 128 << 10;

  private ArchiveReader() {}

  static ReadArchiveResponse readRecords(StateReader view, ReadArchiveRequest request) {
    var response = ReadArchiveResponse.newBuilder();
    for (ByteString key : request.getKeysList()) {
      byte[] value = view.get(Keyspace.INDEX, key.toByteArray());
      if (value != null) {
        response.addKeys(key).addValues(UnsafeByteOperations.unsafeWrap(value));
      }
    }
    var remainingRanges = new ArrayDeque<>(request.getRangesList());
    int rangeBytes = request.getIsBulk() ? BULK_RANGE_BYTES : LOOKUP_RANGE_BYTES;
    int sizeBytes = 0;
    while (!remainingRanges.isEmpty() && sizeBytes < request.getMaxBytes()) {
      ArchiveRange range = remainingRanges.removeFirst();
      ArchiveRange result =
          readRange(view, range, Math.min(rangeBytes, request.getMaxBytes() - sizeBytes));
      response.addRanges(result);
      sizeBytes += result.getSerializedSize();
      if (request.getIsBulk() && !result.getToKey().equals(range.getToKey())) {
        remainingRanges.addFirst(range.toBuilder().setFromKey(result.getToKey()).build());
      }
    }
    return response.build();
  }

  /** The result ends before {@code range} if that exceeds {@code maxBytes}. */
  private static ArchiveRange readRange(StateReader view, ArchiveRange range, int maxBytes) {
    ArchiveRange.Builder result = range.toBuilder();
    int[] sizeBytes = {0};
    view.scan(
        Keyspace.INDEX,
        range.getFromKey().toByteArray(),
        range.getToKey().toByteArray(),
        (key, value) -> {
          if (sizeBytes[0] >= maxBytes) {
            result.setToKey(UnsafeByteOperations.unsafeWrap(key));
            return false;
          }
          sizeBytes[0] += key.length + value.length;
          result
              .addKeys(UnsafeByteOperations.unsafeWrap(key))
              .addValues(UnsafeByteOperations.unsafeWrap(value));
          return true;
        });
    return result.build();
  }
}
