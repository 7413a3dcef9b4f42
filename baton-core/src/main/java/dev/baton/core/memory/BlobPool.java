package dev.baton.core.memory;

import static com.google.common.base.Preconditions.checkState;
import static dev.baton.core.memory.RecordPool.NONE;

import dev.baton.protocol.wire.Slice;
import java.util.Arrays;

/**
 * Byte strings of any length, in pages that the garbage collector does not trace. An address is the
 * index of a page and an offset, so an access needs one table. The address {@link RecordPool#NONE}
 * is the empty string.
 *
 * <p>A blob's block starts with its length. Blocks of all sizes share the pages, and a released one
 * is reused for the same size. A large blob has a page of its own, which is freed with it.
 */
public final class BlobPool {
  private static final int LENGTH_BYTES = Integer.BYTES;
  private static final int UNIT_BYTES = 16;
  private static final int OFFSET_BITS = 12;
  private static final int MAX_PAGE_BYTES = UNIT_BYTES << OFFSET_BITS;
  private static final int MAX_PAGE_COUNT = 1 << (Integer.SIZE - OFFSET_BITS);

  /** Pages start small and double, so that an idle shard or a single task needs little memory. */
  private static final int MIN_PAGE_BYTES = 512;

  /** Up to this size a block is a multiple of the unit, and beyond it a power of two. */
  private static final int MAX_LINEAR_BYTES = 256;

  private static final int MAX_SHARED_BLOCK_BYTES = 4 << 10;
  private static final int SIZE_CLASS_COUNT = selectSizeClass(MAX_SHARED_BLOCK_BYTES) + 1;

  /** Holds the empty string at offset 0. */
  private static final byte[] EMPTY_PAGE = new byte[LENGTH_BYTES];

  /** A free block holds the address of the next one. */
  private final int[] firstFreeAddresses = new int[SIZE_CLASS_COUNT];

  private final IntList freePageIndexes = new IntList();
  private byte[][] pages = {EMPTY_PAGE};
  private int pageCount = 1;

  // The page from which new blocks are taken.
  private int sharedPageIndex;
  private int usedBytes = EMPTY_PAGE.length;

  public int getLength(int address) {
    return getInt(address, -LENGTH_BYTES);
  }

  /** Returns the bytes from {@code offset} on. They are valid until the next change of the blob. */
  public Slice getSlice(int address, int offset) {
    if (address == NONE) {
      return Slice.EMPTY;
    }
    return new Slice(getPage(address), getOffset(address) + offset, getLength(address) - offset);
  }

  public int getInt(int address, int offset) {
    return RecordPool.getInt(getPage(address), getOffset(address) + offset);
  }

  public void putInt(int address, int offset, int value) {
    RecordPool.putInt(getPage(address), getOffset(address) + offset, value);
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
    int oldLength = getLength(address);
    int blockBytes = computeBlockBytes(length);
    int newAddress =
        address != NONE && blockBytes == computeBlockBytes(oldLength)
            ? address
            : allocateBlock(blockBytes);
    putInt(newAddress, -LENGTH_BYTES, length);
    if (address != NONE && address != newAddress) {
      getSlice(address, 0).copyTo(getSlice(newAddress, 0), Math.min(length, oldLength));
      releaseBlob(address);
    }
    return newAddress;
  }

  public void releaseBlob(int address) {
    if (address == NONE) {
      return;
    }
    int blockBytes = computeBlockBytes(getLength(address));
    if (blockBytes > MAX_SHARED_BLOCK_BYTES) {
      pages[address >>> OFFSET_BITS] = EMPTY_PAGE;
      freePageIndexes.add(address >>> OFFSET_BITS);
    } else {
      int sizeClass = selectSizeClass(blockBytes);
      putInt(address, 0, firstFreeAddresses[sizeClass]);
      firstFreeAddresses[sizeClass] = address;
    }
  }

  private int allocateBlock(int blockBytes) {
    if (blockBytes > MAX_SHARED_BLOCK_BYTES) {
      return addPage(blockBytes) << OFFSET_BITS;
    }
    int sizeClass = selectSizeClass(blockBytes);
    int address = firstFreeAddresses[sizeClass];
    if (address != NONE) {
      firstFreeAddresses[sizeClass] = getInt(address, 0);
      return address;
    }
    int pageBytes = pages[sharedPageIndex].length;
    if (usedBytes + blockBytes > pageBytes) {
      sharedPageIndex =
          addPage(Math.clamp(2L * Math.max(pageBytes, blockBytes), MIN_PAGE_BYTES, MAX_PAGE_BYTES));
      usedBytes = 0;
    }
    address = sharedPageIndex << OFFSET_BITS | usedBytes / UNIT_BYTES;
    usedBytes += blockBytes;
    return address;
  }

  /** Returns the page's index. */
  private int addPage(int sizeBytes) {
    int index = freePageIndexes.isEmpty() ? pageCount++ : freePageIndexes.removeLast();
    checkState(index < MAX_PAGE_COUNT, "The pool has reached page_count=%s", MAX_PAGE_COUNT);
    if (index == pages.length) {
      pages = Arrays.copyOf(pages, 2 * index);
    }
    pages[index] = new byte[sizeBytes];
    return index;
  }

  private byte[] getPage(int address) {
    return pages[address >>> OFFSET_BITS];
  }

  /** Returns the offset of the blob's first byte in its page. */
  private static int getOffset(int address) {
    return (address & ((1 << OFFSET_BITS) - 1)) * UNIT_BYTES + LENGTH_BYTES;
  }

  private static int computeBlockBytes(int length) {
    int bytes = LENGTH_BYTES + length;
    return bytes <= MAX_LINEAR_BYTES
        ? (bytes + UNIT_BYTES - 1) & -UNIT_BYTES
        : Integer.highestOneBit(bytes - 1) << 1;
  }

  private static int selectSizeClass(int blockBytes) {
    return blockBytes <= MAX_LINEAR_BYTES
        ? blockBytes / UNIT_BYTES
        : MAX_LINEAR_BYTES / UNIT_BYTES
            + Integer.numberOfTrailingZeros(blockBytes / MAX_LINEAR_BYTES);
  }
}
