package dev.baton.storage.store;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.baton.core.port.Keyspace;
import dev.baton.core.port.StateReader;
import dev.baton.core.state.HistoryCatalog;
import dev.baton.core.state.StateKeys;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Divides the keys at one log index into the checkpoint and the archive. The archive is the part of
 * {@link Keyspace#INDEX} that grows with the number of finished tasks.
 */
public final class ArchiveKeys {
  private static final byte ATTACHMENT_TAG = StateKeys.encodeAttachmentTag()[0];
  private static final ImmutableList<Byte> TAGS =
      ImmutableList.sortedCopyOf(Bytes.asList(StateKeys.listArchiveTags()));

  /** A seek reads a block of each level, which costs more than the records of a few tasks. */
  private static final int MAX_SCANNED_INSTANCE_GAP = 16;

  private final long[] liveInstances;
  private final long lastInstance;

  /** Reads only {@link Keyspace#LIVE}. */
  public ArchiveKeys(StateReader reader) {
    liveInstances = HistoryCatalog.listLiveInstances(reader);
    lastInstance = HistoryCatalog.readShardRecord(reader).getLastInstance();
  }

  /** Returns the ranges that contain the archive, and the attachments of live tasks. */
  static List<KeyRange> listRanges() {
    return TAGS.stream().map(tag -> KeyRange.forIndexPrefix(new byte[] {tag})).toList();
  }

  /** Returns everything but the archive and the histories of finished tasks, by keyspace. */
  public Iterator<KeyRange> iterateCheckpointRanges() {
    var ranges = new ArrayList<KeyRange>();
    ranges.add(new KeyRange(Keyspace.LIVE, ByteString.EMPTY, KeyRange.END_KEY));
    ByteString fromKey = ByteString.EMPTY;
    for (KeyRange archiveRange : listRanges()) {
      ranges.add(new KeyRange(Keyspace.INDEX, fromKey, archiveRange.fromKey()));
      fromKey = archiveRange.toKey();
    }
    ranges.add(new KeyRange(Keyspace.INDEX, fromKey, KeyRange.END_KEY));
    return Iterators.concat(
        ranges.iterator(),
        listAttachmentRanges().iterator(),
        LongStream.of(liveInstances).mapToObj(KeyRange::forHistory).iterator());
  }

  /** A range may include finished tasks, whose records are valid at the checkpoint's index too. */
  private List<KeyRange> listAttachmentRanges() {
    var ranges = new ArrayList<KeyRange>();
    int firstIndex = 0;
    for (int index = 0; index < liveInstances.length; index++) {
      if (index + 1 == liveInstances.length
          || liveInstances[index + 1] - liveInstances[index] > MAX_SCANNED_INSTANCE_GAP) {
        ranges.add(
            new KeyRange(
                Keyspace.INDEX,
                ByteString.copyFrom(StateKeys.encodeAttachmentPrefix(liveInstances[firstIndex])),
                ByteString.copyFrom(StateKeys.encodeAttachmentPrefix(liveInstances[index] + 1))));
        firstIndex = index + 1;
      }
    }
    return ranges;
  }

  static boolean isAttachment(byte[] key) {
    return key.length > Long.BYTES && key[0] == ATTACHMENT_TAG;
  }

  /** Returns whether {@code key} is an attachment of a task that had not finished. */
  boolean isLiveAttachment(byte[] key) {
    if (!isAttachment(key)) {
      return false;
    }
    long instance = ByteBuffer.wrap(key).getLong(1);
    return instance > lastInstance || Arrays.binarySearch(liveInstances, instance) >= 0;
  }

  /** Returns whether the range has only attachments of one task that had not finished. */
  boolean isLiveAttachmentRange(byte[] fromKey, byte[] toKey) {
    return isLiveAttachment(fromKey)
        && Arrays.compareUnsigned(
                toKey, StateKeys.computePrefixEnd(Arrays.copyOf(fromKey, 1 + Long.BYTES)))
            <= 0;
  }
}
