package dev.baton.core.memory;

import static com.google.common.base.Preconditions.checkState;
import static dev.baton.core.memory.RecordPool.NONE;
import static java.util.Objects.requireNonNull;

import dev.baton.protocol.wire.Slice;
import org.jspecify.annotations.Nullable;

/**
 * Byte strings of any length, addressed by number, in one {@link RecordPool} for each size class.
 * The address {@link RecordPool#NONE} is the empty string.
 */
public final class BlobPool {
  private static final int LENGTH_BYTES = Integer.BYTES;
  private static final int NUMBER_BITS = 26;
  private static final int NUMBER_MASK = (1 << NUMBER_BITS) - 1;

  /** The first classes are multiples of this size, and the others powers of two. */
  private static final int CLASS_STEP_BYTES = 16;

  private static final int LINEAR_CLASS_COUNT = 16;
  private static final int MAX_LINEAR_BYTES = LINEAR_CLASS_COUNT * CLASS_STEP_BYTES;
  private static final int CLASS_COUNT = 36;

  private final @Nullable RecordPool[] pools = new RecordPool[CLASS_COUNT];
  private final int maxPageBytes;

  public BlobPool(int maxPageBytes) {
    this.maxPageBytes = maxPageBytes;
  }

  public int getLength(int address) {
    return address == NONE ? 0 : getPool(address).getInt(address & NUMBER_MASK, 0);
  }

  /** Returns the bytes from {@code offset} on. They are valid until the next change of the blob. */
  public Slice getSlice(int address, int offset) {
    if (address == NONE) {
      return Slice.EMPTY;
    }
    RecordPool pool = getPool(address);
    byte[] page = pool.getPage(address & NUMBER_MASK);
    int start = pool.getOffset(address & NUMBER_MASK);
    return new Slice(page, start + LENGTH_BYTES + offset, RecordPool.getInt(page, start) - offset);
  }

  public int getInt(int address, int offset) {
    return getPool(address).getInt(address & NUMBER_MASK, LENGTH_BYTES + offset);
  }

  public void putInt(int address, int offset, int value) {
    getPool(address).putInt(address & NUMBER_MASK, LENGTH_BYTES + offset, value);
  }

  /** Replaces the bytes from {@code offset} on, and returns the blob's new address. */
  public int putSuffix(int address, int offset, Slice suffix) {
    int newAddress = resizeBlob(address, offset + suffix.getLength());
    suffix.copyTo(getSlice(newAddress, offset), suffix.getLength());
    return newAddress;
  }

  /** Removes {@code length} bytes at {@code offset}, and returns the blob's new address. */
  public int removeRange(int address, int offset, int length) {
    Slice suffix = getSlice(address, offset + length);
    suffix.copyTo(getSlice(address, offset), suffix.getLength());
    return resizeBlob(address, offset + suffix.getLength());
  }

  /** Returns the blob's new address. Bytes that are added have arbitrary values. */
  public int resizeBlob(int address, int length) {
    if (length == 0) {
      releaseBlob(address);
      return NONE;
    }
    int sizeClass = selectClass(LENGTH_BYTES + length);
    if (address != NONE && sizeClass == address >>> NUMBER_BITS) {
      putInt(address, -LENGTH_BYTES, length);
      return address;
    }
    int newAddress = allocateBlob(sizeClass);
    putInt(newAddress, -LENGTH_BYTES, length);
    if (address != NONE) {
      getSlice(address, 0).copyTo(getSlice(newAddress, 0), Math.min(length, getLength(address)));
      releaseBlob(address);
    }
    return newAddress;
  }

  public void releaseBlob(int address) {
    if (address != NONE) {
      getPool(address).releaseRecord(address & NUMBER_MASK);
    }
  }

  private int allocateBlob(int sizeClass) {
    RecordPool pool = pools[sizeClass];
    if (pool == null) {
      int recordBytes =
          sizeClass < LINEAR_CLASS_COUNT
              ? (sizeClass + 1) * CLASS_STEP_BYTES
              : MAX_LINEAR_BYTES << (sizeClass + 1 - LINEAR_CLASS_COUNT);
      pool = new RecordPool(recordBytes, maxPageBytes);
      pools[sizeClass] = pool;
    }
    int number = pool.allocateRecord();
    checkState(number <= NUMBER_MASK, "The shard has too many records of size_class=%s", sizeClass);
    return sizeClass << NUMBER_BITS | number;
  }

  private static int selectClass(int recordBytes) {
    return recordBytes <= MAX_LINEAR_BYTES
        ? (recordBytes - 1) / CLASS_STEP_BYTES
        : LINEAR_CLASS_COUNT
            + Integer.numberOfLeadingZeros(MAX_LINEAR_BYTES)
            - Integer.numberOfLeadingZeros(recordBytes - 1);
  }

  private RecordPool getPool(int address) {
    return requireNonNull(pools[address >>> NUMBER_BITS]);
  }
}
