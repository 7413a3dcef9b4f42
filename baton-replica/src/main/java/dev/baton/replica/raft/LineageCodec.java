package dev.baton.replica.raft;

import com.google.protobuf.ByteString;
import dev.baton.raft.Lineage;
import dev.baton.storage.format.StoredLineage;
import dev.baton.storage.log.LogRecords;
import dev.baton.transport.PeerMessages;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Converts the lineage that every message carries. It rarely changes, so the last conversion of
 * each shard is cached. Methods are thread-safe.
 */
final class LineageCodec {
  private static final int SLOT_COUNT = 1024;

  private record Conversion(Lineage lineage, ByteString bytes) {}

  private static final AtomicReferenceArray<@Nullable Conversion> conversions =
      new AtomicReferenceArray<>(SLOT_COUNT);

  private LineageCodec() {}

  static ByteString encodeLineage(int shard, Lineage lineage) {
    int slot = Math.floorMod(shard, SLOT_COUNT);
    Conversion conversion = conversions.get(slot);
    if (conversion == null || !conversion.lineage().equals(lineage)) {
      conversion = new Conversion(lineage, LogRecords.encodeLineage(lineage).toByteString());
      conversions.set(slot, conversion);
    }
    return conversion.bytes();
  }

  static Lineage decodeLineage(int shard, ByteString bytes) {
    int slot = Math.floorMod(shard, SLOT_COUNT);
    Conversion conversion = conversions.get(slot);
    if (conversion == null || !conversion.bytes().equals(bytes)) {
      StoredLineage stored = PeerMessages.parseMessage(StoredLineage.parser(), bytes);
      conversion = new Conversion(LogRecords.decodeLineage(stored), bytes);
      conversions.set(slot, conversion);
    }
    return conversion.lineage();
  }
}
