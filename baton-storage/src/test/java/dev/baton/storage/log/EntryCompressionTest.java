package dev.baton.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.baton.protocol.LogEntry;
import dev.baton.raft.Entry;
import dev.baton.raft.Write;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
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

    var received = new EntryPayload(EntryPayload.serializeEntry(entry).getBytes());

    assertThat(received.takeEntry()).isEqualTo(entry);
    assertThat(received.getSizeBytes())
        .isEqualTo(entry.getSerializedSize())
        .isGreaterThanOrEqualTo(received.getBytes().size());
    assertThat(received.getBytes().equals(entry.toByteString())).isNotEqualTo(expectsCompression);
  }

  @Test
  void rejectsTruncatedEntry() {
    ByteString bytes = EntryPayload.serializeEntry(LARGE_ENTRY).getBytes();

    for (int sizeBytes = 1; sizeBytes < bytes.size(); sizeBytes++) {
      assertThatThrownBy(new EntryPayload(bytes.substring(0, sizeBytes))::takeEntry)
          .isInstanceOf(UncheckedIOException.class);
    }
  }

  @Test
  void countsUncompressedBytesInRecoveredLog(@TempDir Path directory) throws IOException {
    int entryBytes = LARGE_ENTRY.getSerializedSize();
    List<Entry> entries =
        LongStream.rangeClosed(1, 3)
            .mapToObj(index -> new Entry(1, index, EntryPayload.serializeEntry(LARGE_ENTRY)))
            .toList();
    try (var segments = new FileSegmentStore(directory.resolve("log"));
        var syncPointFile = new SyncPointFile(directory.resolve("marker"))) {
      try (var log =
          new SharedLog(segments, syncPointFile, 1, 1 << 20, /* diskConfirmedCurrent= */ false)) {
        log.saveWrites(List.of(new Write.AppendEntries(0, entries)));
      }

      try (var log =
          new SharedLog(segments, syncPointFile, 1, 1 << 20, /* diskConfirmedCurrent= */ false)) {
        ShardLog shardLog = log.getShardLog(0);
        assertThat(log.getSyncedPosition()).isLessThan(entryBytes);
        assertThat(shardLog.getBytesSince(1)).isGreaterThan(3L * entryBytes);
        assertThat(shardLog.countBytes(1, 3)).isGreaterThan(2L * entryBytes);
        assertThat(shardLog.readEntries(1, 3, /* maxBytes= */ entryBytes))
            .map(entry -> ((EntryPayload) entry.payload()).takeEntry())
            .containsExactly(LARGE_ENTRY);
      }
    }
  }

  private static LogEntry createEntry(ByteString input) {
    var entry = LogEntry.newBuilder();
    entry.addCommandsBuilder().getStartTaskBuilder().getSpecificationBuilder().setInput(input);
    return entry.build();
  }
}
