package dev.baton.harness.record;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.ByteOrder.BIG_ENDIAN;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The events of a finished run, by task. The files are memory-mapped and the heap holds 12 bytes
 * for each event, so that tasks can be decoded one at a time, from several threads.
 */
public final class EventIndex implements AutoCloseable {
  private static final ValueLayout.OfShort LENGTH =
      ValueLayout.JAVA_SHORT_UNALIGNED.withOrder(BIG_ENDIAN);
  private static final ValueLayout.OfInt TASK_INDEX =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(BIG_ENDIAN);
  private static final int NO_FRAME = -1;

  private final Arena arena = Arena.ofShared();
  private final List<IndexedFile> files = new ArrayList<>();

  public EventIndex(List<Recording> recordings) throws IOException {
    for (Recording recording : recordings) {
      for (Component component : Component.values()) {
        try (var file = FileChannel.open(component.resolveFile(recording.directory()))) {
          MemorySegment contents = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size(), arena);
          files.add(new IndexedFile(contents, recording.clockOffsetNanos()));
        }
      }
    }
  }

  /** Returns the highest task index plus one. */
  public int getTaskCount() {
    return files.stream().mapToInt(file -> file.lastFrames.size() - 1).reduce(0, Math::max);
  }

  /** Returns the events of a task or of {@link Event#NO_TASK}, in the order of each file. */
  public List<Event> readEvents(int taskIndex) {
    List<Event> events = new ArrayList<>();
    files.forEach(file -> file.readEventsBackward(taskIndex, events));
    Collections.reverse(events);
    return events;
  }

  @Override
  public void close() {
    arena.close();
  }

  /** Links the frames of each task into a list, from its last frame to its first. */
  private static final class IndexedFile {
    private final MemorySegment contents;
    private final long clockOffsetNanos;
    private final LongArrayList frameOffsets = new LongArrayList();
    private final IntArrayList previousFrames = new IntArrayList();
    // Indexed by the task index plus one, so that NO_TASK has a list too.
    private final IntArrayList lastFrames = new IntArrayList();

    IndexedFile(MemorySegment contents, long clockOffsetNanos) {
      this.contents = contents;
      this.clockOffsetNanos = clockOffsetNanos;
      for (long offset = 0; offset < contents.byteSize(); offset += contents.get(LENGTH, offset)) {
        long remainingBytes = contents.byteSize() - offset;
        checkState(
            remainingBytes >= Short.BYTES && remainingBytes >= contents.get(LENGTH, offset),
            "An event file ends in a partial record at offset=%s: its disk was full or its writer was killed",
            offset);
        int listIndex = contents.get(TASK_INDEX, offset + EventCodec.TASK_INDEX_OFFSET) + 1;
        while (lastFrames.size() <= listIndex) {
          lastFrames.add(NO_FRAME);
        }
        previousFrames.add(lastFrames.set(listIndex, frameOffsets.size()));
        frameOffsets.add(offset);
      }
    }

    void readEventsBackward(int taskIndex, List<Event> events) {
      int frame = taskIndex + 1 < lastFrames.size() ? lastFrames.getInt(taskIndex + 1) : NO_FRAME;
      for (; frame != NO_FRAME; frame = previousFrames.getInt(frame)) {
        long offset = frameOffsets.getLong(frame);
        MemorySegment slice = contents.asSlice(offset, contents.get(LENGTH, offset));
        events.add(EventCodec.readFrame(slice.asByteBuffer(), clockOffsetNanos));
      }
    }
  }
}
