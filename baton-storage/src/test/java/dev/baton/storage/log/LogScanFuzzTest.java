package dev.baton.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.testsupport.Mutants;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class LogScanFuzzTest {
  private static final List<LogRecord> RECORDS =
      Stream.of(RecordType.values())
          .map(type -> new LogRecord(type, 1, type.code, 7, ByteString.copyFromUtf8(type.name())))
          .toList();

  private static final byte[] SEGMENT = encodeRecords(RECORDS, 0);

  @Provide
  Arbitrary<byte[]> generateMutants() {
    return Mutants.mutateBytes(List.of(SEGMENT));
  }

  @Property(seed = "1", tries = 5000)
  void returnsExactlyTheRecordsBeforeTheDamage(@ForAll("generateMutants") byte[] mutant)
      throws IOException {
    var store = new InMemorySegmentStore();
    store.segments.putAll(
        Map.of(0L, mutant, (long) SEGMENT.length, encodeRecords(RECORDS, SEGMENT.length)));
    List<LogRecord> scannedRecords = new ArrayList<>();

    LogScan scan =
        LogScan.scanSegments(store, (record, _) -> scannedRecords.add(copyRecord(record)));

    int damageOffset = Arrays.mismatch(mutant, SEGMENT);
    boolean isDamaged = damageOffset >= 0 && damageOffset < SEGMENT.length;
    List<LogRecord> intactRecords = new ArrayList<>(RECORDS);
    intactRecords.addAll(RECORDS);
    while (isDamaged && encodeRecords(intactRecords, 0).length > damageOffset) {
      intactRecords.removeLast();
    }
    assertThat(scan.corrupt()).isEqualTo(isDamaged);
    assertThat(scan.endPosition()).isEqualTo(encodeRecords(intactRecords, 0).length);
    intactRecords.removeIf(record -> record.type() == RecordType.SEGMENT_HEADER);
    assertThat(scannedRecords).isEqualTo(intactRecords);
  }

  /** A scanned record shares a buffer that the next segment overwrites. */
  private static LogRecord copyRecord(LogRecord record) {
    return new LogRecord(
        record.type(),
        record.shard(),
        record.index(),
        record.term(),
        ByteString.copyFrom(record.payload().toByteArray()));
  }

  private static byte[] encodeRecords(List<LogRecord> records, long position) {
    ByteBuffer buffer =
        ByteBuffer.allocate(records.stream().mapToInt(LogRecord::getSizeBytes).sum());
    records.forEach(record -> record.encode(buffer, position + buffer.position()));
    return buffer.array();
  }
}
