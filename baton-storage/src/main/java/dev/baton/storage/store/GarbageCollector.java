package dev.baton.storage.store;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes deleted chunks from the history files. The database lists each file's garbage, as the
 * offset and size of each chunk, from the batch that deletes a chunk until it has left the file.
 */
final class GarbageCollector {
  private static final Logger logger = LoggerFactory.getLogger(GarbageCollector.class);
  private static final byte GARBAGE_LIST_TAG = 'G';
  private static final int RANGE_BYTES = 2 * Integer.BYTES;

  /** With less garbage in the store, a file stays until all of it is garbage or it is erased. */
  private static final double MAX_STORE_GARBAGE_RATIO = 0.2;

  /** Bounds the bytes that are copied to a seventh of those that are freed. */
  private static final double MIN_RECLAIMED_GARBAGE_RATIO = 7.0 / 8;

  /** With less garbage in a file, zeros cost fewer writes than a copy of the rest. */
  private static final double MIN_REWRITTEN_GARBAGE_RATIO = 0.5;

  /**
   * The first {@code listBytes} of a file's garbage list, which add up to {@code garbageBytes}. The
   * ranges in the first {@code zeroedListBytes} already hold zeros.
   */
  record Job(
      int fileNumber,
      int listBytes,
      int zeroedListBytes,
      long garbageBytes,
      boolean isErasureDue) {}

  private static final class Garbage {
    int listBytes;
    long sizeBytes;
    int zeroedListBytes;

    /** The garbage was there at the previous erasure, or when the store was opened. */
    boolean isErasureDue;
  }

  private final NavigableMap<Integer, Garbage> garbageByFile = new TreeMap<>();
  private final Database database;
  private final HistoryFiles files;

  // Used by one thread at a time, which also runs the jobs.
  private final Map<Integer, Long> sealedFileSizes = new HashMap<>();
  private final Map<Integer, Long> retainedBytesByFile = new HashMap<>();
  private final FileCompressor compressor;
  private int firstUnsealedNumber;

  GarbageCollector(Database database, HistoryFiles files) throws RocksDBException, IOException {
    this.database = database;
    this.files = files;
    compressor = new FileCompressor(files);
    database.scanValues(
        null,
        Family.CHUNKS,
        new byte[] {GARBAGE_LIST_TAG},
        new byte[] {GARBAGE_LIST_TAG + 1},
        (key, list) -> {
          countGarbage(ByteBuffer.wrap(key).getInt(1), list).isErasureDue = true;
          return true;
        });
  }

  void addGarbage(WriteBatch batch, List<Chunk> chunks) throws RocksDBException {
    for (Map.Entry<Integer, List<Chunk>> file :
        chunks.stream().collect(Collectors.groupingBy(Chunk::fileNumber)).entrySet()) {
      ByteBuffer list = ByteBuffer.allocate(file.getValue().size() * RANGE_BYTES);
      file.getValue().forEach(chunk -> list.putInt(chunk.offset()).putInt(chunk.getSizeBytes()));
      extendList(batch, file.getKey(), list.array());
    }
  }

  /** Makes all contents of the sealed files {@code fileNumbers} garbage. */
  void addGarbageFiles(WriteBatch batch, List<Integer> fileNumbers) throws RocksDBException {
    for (int fileNumber : fileNumbers) {
      extendList(
          batch,
          fileNumber,
          ByteBuffer.allocate(RANGE_BYTES).putInt(0).putInt(Integer.MAX_VALUE).array());
    }
  }

  private void extendList(WriteBatch batch, int fileNumber, byte[] ranges) throws RocksDBException {
    batch.merge(database.getHandle(Family.CHUNKS), encodeListKey(fileNumber), ranges);
    countGarbage(fileNumber, ranges);
  }

  /** Records the files before {@code endFileNumber}, which the durable end position has passed. */
  void addSealedFiles(int endFileNumber) throws IOException {
    Iterable<Integer> fileNumbers =
        firstUnsealedNumber == 0
            ? files.listFileNumbers()
            : ContiguousSet.closedOpen(firstUnsealedNumber, endFileNumber);
    for (int fileNumber : fileNumbers) {
      if (fileNumber < endFileNumber) {
        compressor.addFile(fileNumber, updateFileSize(fileNumber));
      }
    }
    firstUnsealedNumber = endFileNumber;
  }

  /** See {@link FileCompressor#compressNextFile}. Returns whether a file was compressed. */
  boolean compressNextFile(long maxRecentBytes) {
    int fileNumber = compressor.compressNextFile(maxRecentBytes);
    return fileNumber != 0 && updateFileSize(fileNumber) > 0;
  }

  /**
   * Lists the garbage of each file. Must be called from a batch editor that has sealed the newest
   * file, so that the jobs cover only garbage that a later flush makes durable.
   *
   * @param includesErasure makes each job due whose file has had garbage since the previous
   *     erasure. The tasks of a file expire within minutes of each other, so that delay saves most
   *     rewrites.
   */
  synchronized List<Job> listJobs(boolean includesErasure) {
    var jobs = new ArrayList<Job>();
    garbageByFile.forEach(
        (fileNumber, garbage) -> {
          boolean needsErasure = includesErasure && garbage.zeroedListBytes < garbage.listBytes;
          jobs.add(
              new Job(
                  fileNumber,
                  garbage.listBytes,
                  garbage.zeroedListBytes,
                  garbage.sizeBytes,
                  needsErasure && garbage.isErasureDue));
          garbage.isErasureDue |= needsErasure;
        });
    return jobs;
  }

  /**
   * Runs the jobs that are due or worth their cost. One that fails, for example on a full disk, is
   * listed again.
   */
  void runJobs(List<Job> jobs) throws RocksDBException, IOException {
    long storeBytes = sealedFileSizes.values().stream().mapToLong(Long::longValue).sum();
    boolean hasExcessGarbage =
        jobs.stream().mapToLong(Job::garbageBytes).sum() > MAX_STORE_GARBAGE_RATIO * storeBytes;
    for (Job job : jobs) {
      runJob(job, hasExcessGarbage ? MIN_RECLAIMED_GARBAGE_RATIO : 1);
    }
  }

  private void runJob(Job job, double minGarbageRatio) throws RocksDBException, IOException {
    byte[] key = encodeListKey(job.fileNumber());
    try {
      long retainedBytes = getRetainedBytes(job.fileNumber());
      if (!job.isErasureDue() && job.garbageBytes() < minGarbageRatio * retainedBytes) {
        return;
      }
      if (job.garbageBytes() < MIN_REWRITTEN_GARBAGE_RATIO * retainedBytes
          && files.zeroRanges(
              job.fileNumber(), readRanges(key, job.zeroedListBytes(), job.listBytes()))) {
        recordZeroing(job);
        return;
      }
      retainedBytesByFile.remove(job.fileNumber());
      files.removeRanges(job.fileNumber(), readRanges(key, 0, job.listBytes()));
    } catch (IOException e) {
      logger.warn("Cannot remove the garbage of history file_number={}", job.fileNumber(), e);
      return;
    }
    updateFileSize(job.fileNumber());
    database.writeBatch(
        batch -> {
          byte[] list = readList(key);
          byte[] remainder = Arrays.copyOfRange(list, job.listBytes(), list.length);
          if (remainder.length == 0) {
            batch.delete(database.getHandle(Family.CHUNKS), key);
          } else {
            batch.put(database.getHandle(Family.CHUNKS), key, remainder);
          }
          recordRemoval(job.fileNumber(), remainder);
        });
  }

  private long getRetainedBytes(int fileNumber) throws IOException {
    Long sizeBytes = retainedBytesByFile.get(fileNumber);
    if (sizeBytes == null) {
      sizeBytes = files.readRetainedBytes(fileNumber);
      retainedBytesByFile.put(fileNumber, sizeBytes);
    }
    return sizeBytes;
  }

  private long updateFileSize(int fileNumber) {
    long sizeBytes = files.getSizeBytes(fileNumber);
    if (sizeBytes > 0) {
      sealedFileSizes.put(fileNumber, sizeBytes);
    } else {
      sealedFileSizes.remove(fileNumber);
      compressor.removeFile(fileNumber);
    }
    return sizeBytes;
  }

  private synchronized void recordZeroing(Job job) {
    Garbage garbage = requireNonNull(garbageByFile.get(job.fileNumber()));
    garbage.zeroedListBytes = job.listBytes();
    garbage.isErasureDue = garbage.zeroedListBytes < garbage.listBytes;
  }

  private synchronized void recordRemoval(int fileNumber, byte[] remainingList) {
    garbageByFile.remove(fileNumber);
    if (remainingList.length > 0) {
      countGarbage(fileNumber, remainingList).isErasureDue = true;
    }
  }

  private synchronized Garbage countGarbage(int fileNumber, byte[] list) {
    Garbage garbage = garbageByFile.computeIfAbsent(fileNumber, _ -> new Garbage());
    garbage.listBytes += list.length;
    for (int offset = 0; offset < list.length; offset += RANGE_BYTES) {
      garbage.sizeBytes += ByteBuffer.wrap(list).getInt(offset + Integer.BYTES);
    }
    return garbage;
  }

  private RangeSet<Integer> readRanges(byte[] key, int startOffset, int endOffset)
      throws RocksDBException {
    RangeSet<Integer> ranges = TreeRangeSet.create();
    for (ByteBuffer list = ByteBuffer.wrap(readList(key), startOffset, endOffset - startOffset);
        list.hasRemaining(); ) {
      int offset = list.getInt();
      ranges.add(Range.closedOpen(offset, offset + list.getInt()));
    }
    return ranges;
  }

  private byte[] readList(byte[] key) throws RocksDBException {
    return requireNonNull(database.getValue(null, Family.CHUNKS, key));
  }

  private static byte[] encodeListKey(int fileNumber) {
    return ByteBuffer.allocate(1 + Integer.BYTES).put(GARBAGE_LIST_TAG).putInt(fileNumber).array();
  }
}
