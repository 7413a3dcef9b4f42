package dev.baton.storage.log;

import static dev.baton.storage.log.LogOperations.appendEntries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.protocol.LogEntry;
import dev.baton.raft.Entry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EntryCompressionTest {
  private static final LogEntry LARGE_ENTRY =
      createEntry(ByteString.copyFromUtf8("{\"seat\":12}".repeat(1_000)));

  @Test
  void givesTheLeaderItsUncompressedBytesOnce() {
    EntryPayload payload = EntryPayload.serializeEntry(LARGE_ENTRY);
    List<byte[]> arrays = new ArrayList<>();

    for (int count = 0; count < 2; count++) {
      payload.consumeEntry(
          bytes -> {
            assertThat(bytes.parseMessage(LogEntry.parser())).isEqualTo(LARGE_ENTRY);
            arrays.add(bytes.getArray());
          });
    }

    // The size of a decompression buffer is a power of two.
    assertThat(arrays.getFirst()).hasSize(LARGE_ENTRY.getSerializedSize());
    assertThat(arrays.getLast()).isNotSameAs(arrays.getFirst());
  }

  @ParameterizedTest
  @CsvSource({"100,2,false", "5000,2,true", "1500000,2,true", "5000,256,false", "3000000,2,false"})
  void restoresEntryAndCompressesItOnlyIfThatSavesBytes(
      int inputBytes, int alphabetSize, boolean expectsCompression) {
    var random = new Random(1);
    byte[] input = new byte[inputBytes];
    for (int index = 0; index < inputBytes; index++) {
      input[index] = (byte) random.nextInt(alphabetSize);
    }
    LogEntry entry = createEntry(ByteString.copyFrom(input));

    ByteString bytes = EntryCompression.encodeEntry(entry);

    assertThat(EntryCompression.decodeEntry(bytes)).isEqualTo(entry);
    assertThat(EntryCompression.getUncompressedBytes(bytes))
        .isEqualTo(entry.getSerializedSize())
        .isGreaterThanOrEqualTo(bytes.size());
    assertThat(bytes.equals(entry.toByteString())).isNotEqualTo(expectsCompression);
  }

  @Test
  void rejectsTruncatedEntry() {
    ByteString bytes = EntryCompression.encodeEntry(LARGE_ENTRY);

    for (int sizeBytes = 1; sizeBytes < bytes.size(); sizeBytes++) {
      ByteString prefix = bytes.substring(0, sizeBytes);
      assertThatThrownBy(() -> EntryCompression.decodeEntry(prefix))
          .isInstanceOf(UncheckedIOException.class);
    }
  }

  @Test
  void countsUncompressedBytesInRecoveredLog(@TempDir Path directory) throws IOException {
    int entryBytes = LARGE_ENTRY.getSerializedSize();
    List<Entry> entries =
        LongStream.rangeClosed(1, 3)
            .mapToObj(
                index ->
                    LogOperations.createEntry(index, EntryCompression.encodeEntry(LARGE_ENTRY)))
            .toList();
    try (var segments = new FileSegmentStore(directory.resolve("log"));
        var marker = new Marker(directory.resolve("marker"))) {
      try (var log =
          new SharedLog(segments, marker, 1, 1 << 20, /* diskConfirmedCurrent= */ false)) {
        appendEntries(log.getShardLog(0), entries);
      }

      try (var log =
          new SharedLog(segments, marker, 1, 1 << 20, /* diskConfirmedCurrent= */ false)) {
        ShardLog shardLog = log.getShardLog(0);
        assertThat(log.getSyncedPosition()).isLessThan(entryBytes);
        assertThat(shardLog.getBytesSince(1)).isGreaterThan(3L * entryBytes);
        assertThat(shardLog.readEntries(1, 3, /* maxBytes= */ entryBytes)).hasSize(1);
        ByteString payload =
            UnsafeByteOperations.unsafeWrap(shardLog.readPayload(1, shardLog.findEntry(1)));
        assertThat(EntryCompression.decodeEntry(payload)).isEqualTo(LARGE_ENTRY);
      }
    }
  }

  private static LogEntry createEntry(ByteString input) {
    var entry = LogEntry.newBuilder();
    entry.addCommandsBuilder().getStartTaskBuilder().getSpecificationBuilder().setInput(input);
    return entry.build();
  }
}
