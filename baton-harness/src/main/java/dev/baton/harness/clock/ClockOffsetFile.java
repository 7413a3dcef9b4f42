package dev.baton.harness.clock;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;

/** A host's wall clock offset, in memory that the harness shares with the host's processes. */
public final class ClockOffsetFile {
  private static final VarHandle LONG = JAVA_LONG.varHandle();
  private static final long OFFSET_MILLIS_POSITION = 0;
  private static final long READ_COUNT_POSITION = Long.BYTES;

  private final MemorySegment memory;

  public ClockOffsetFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
      memory = channel.map(FileChannel.MapMode.READ_WRITE, 0, 2 * Long.BYTES, Arena.ofAuto());
    }
  }

  public void addOffset(Duration offset) {
    LONG.getAndAdd(memory, OFFSET_MILLIS_POSITION, offset.toMillis());
  }

  /** Returns how often a process has read the clock while it had an offset. */
  public long getShiftedReadCount() {
    return (long) LONG.getVolatile(memory, READ_COUNT_POSITION);
  }

  long readOffsetMillis() {
    long offsetMillis = (long) LONG.getVolatile(memory, OFFSET_MILLIS_POSITION);
    if (offsetMillis != 0) {
      LONG.getAndAdd(memory, READ_COUNT_POSITION, 1L);
    }
    return offsetMillis;
  }
}
