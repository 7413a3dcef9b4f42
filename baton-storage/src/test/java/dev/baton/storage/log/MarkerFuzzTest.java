package dev.baton.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.testsupport.Mutants;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class MarkerFuzzTest implements AutoCloseable {
  private static final long SEGMENT_NONCE = 0x4142434445464748L;
  private static final LogRecord HEADER =
      new LogRecord(RecordType.SEGMENT_HEADER, 0, 0, SEGMENT_NONCE, ByteString.EMPTY);
  private static final int SHARD_COUNT = 4;

  private final Path file = Files.createTempFile("marker", null);

  MarkerFuzzTest() throws IOException {}

  @Provide
  Arbitrary<byte[]> generateMutants() throws IOException {
    try (var marker = new Marker(file)) {
      marker.writeSyncPoint(new Marker.SyncPoint(SEGMENT_NONCE, HEADER.getSizeBytes() + 64));
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        marker.writeStatus(shard, Marker.ShardStatus.JOINED);
      }
    }
    return Mutants.mutateBytes(List.of(Files.readAllBytes(file)));
  }

  @Property(seed = "1", tries = 2000)
  void damagedMarkerNeverConfirmsALogThatLostRecords(@ForAll("generateMutants") byte[] mutant)
      throws IOException {
    ByteBuffer segment = ByteBuffer.allocate(HEADER.getSizeBytes());
    HEADER.encode(segment, 0);
    var store = new InMemorySegmentStore();
    store.segments.put(0L, segment.array());
    LogBounds.writeEmptyBounds(store);

    try (var marker = new Marker(Files.write(file, mutant));
        var log = new SharedLog(store, marker, SHARD_COUNT, 1000, false)) {
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        assertThat(log.getShardLog(shard).hasJoined()).isFalse();
      }
    }
  }

  @Override
  public void close() throws IOException {
    Files.delete(file);
  }
}
