package dev.baton.core.memory;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * Records of one size, addressed by number. They are ranges of pages, which hold no reference, so
 * the garbage collector neither traces a record nor tracks its changes. A record never moves.
 */
public final class RecordPool {
  /** No record has this number. */
  public static final int NONE = 0;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, LITTLE_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);

  private final IntList freeNumbers = new IntList();
  private final int recordBytes;
  private final int pageShift;
  private byte[][] pages = {};
  private int lastNumber;

  /** A page holds at least one record, and otherwise does not exceed {@code maxPageBytes}. */
  public RecordPool(int recordBytes, int maxPageBytes) {
    this.recordBytes = recordBytes;
    pageShift = 31 - Integer.numberOfLeadingZeros(Math.max(1, maxPageBytes / recordBytes));
  }

  public static int getInt(byte[] page, int offset) {
    return (int) INT.get(page, offset);
  }

  public static void putInt(byte[] page, int offset, int value) {
    INT.set(page, offset, value);
  }

  public static long getLong(byte[] page, int offset) {
    return (long) LONG.get(page, offset);
  }

  public static void putLong(byte[] page, int offset, long value) {
    LONG.set(page, offset, value);
  }

  /** Returns the number of a record that has the contents with which it was released, or zeros. */
  public int allocateRecord() {
    int number = freeNumbers.isEmpty() ? ++lastNumber : freeNumbers.removeLast();
    int pageIndex = number >>> pageShift;
    if (pageIndex >= pages.length) {
      pages = Arrays.copyOf(pages, 2 * pageIndex + 1);
    }
    if (pages[pageIndex] == null) {
      pages[pageIndex] = new byte[recordBytes << pageShift];
    }
    return number;
  }

  public void releaseRecord(int number) {
    freeNumbers.add(number);
  }

  public byte[] getPage(int number) {
    return pages[number >>> pageShift];
  }

  public int getOffset(int number) {
    return (number & ((1 << pageShift) - 1)) * recordBytes;
  }

  public int getInt(int number, int fieldOffset) {
    return getInt(getPage(number), getOffset(number) + fieldOffset);
  }

  public void putInt(int number, int fieldOffset, int value) {
    putInt(getPage(number), getOffset(number) + fieldOffset, value);
  }

  public long getLong(int number, int fieldOffset) {
    return getLong(getPage(number), getOffset(number) + fieldOffset);
  }

  public void putLong(int number, int fieldOffset, long value) {
    putLong(getPage(number), getOffset(number) + fieldOffset, value);
  }
}
