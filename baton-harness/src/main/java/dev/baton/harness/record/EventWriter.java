package dev.baton.harness.record;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.util.concurrent.AbstractScheduledService;
import com.google.common.util.concurrent.Service;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Appends events to a file from any thread. A background thread writes one buffer while callers
 * fill the other, so a busy disk blocks a caller only when both are full.
 */
public final class EventWriter implements Consumer<Event>, AutoCloseable {
  private static final int BUFFER_BYTES = 8 << 20;
  private static final Duration FLUSH_INTERVAL = Duration.ofMillis(50);

  /**
   * The kernel may otherwise write gigabytes at once, which stalls the servers on the same disk.
   */
  private static final int SYNC_INTERVAL_BYTES = 4 << 20;

  private final FileChannel file;
  private final Object flushLock = new Object();
  private ByteBuffer activeBuffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
  private ByteBuffer spareBuffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
  private @Nullable IOException writeFailure;
  private long syncedBytes;
  private final Service flusher =
      new AbstractScheduledService() {
        @Override
        protected void runOneIteration() {
          flush();
        }

        @Override
        protected void shutDown() throws IOException {
          try (file) {
            flush();
          }
        }

        @Override
        protected Scheduler scheduler() {
          return Scheduler.newFixedDelaySchedule(FLUSH_INTERVAL, FLUSH_INTERVAL);
        }
      };

  public EventWriter(Path recordDirectory, Component component) {
    try {
      Files.createDirectories(recordDirectory);
      file =
          FileChannel.open(
              component.resolveFile(recordDirectory), CREATE, WRITE, TRUNCATE_EXISTING);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    flusher.startAsync().awaitRunning();
  }

  @Override
  public void accept(Event event) {
    while (!tryAppend(event)) {
      flush();
    }
  }

  /** Writes the remaining events. Throws if any write has failed. */
  @Override
  public void close() {
    flusher.stopAsync().awaitTerminated();
  }

  private synchronized boolean tryAppend(Event event) {
    if (activeBuffer.remaining() < EventCodec.MAX_FRAME_BYTES) {
      return false;
    }
    EventCodec.writeFrame(event, activeBuffer);
    return true;
  }

  private synchronized ByteBuffer swapBuffers() {
    ByteBuffer filledBuffer = activeBuffer;
    activeBuffer = spareBuffer.clear();
    spareBuffer = filledBuffer;
    return filledBuffer.flip();
  }

  private void flush() {
    synchronized (flushLock) {
      ByteBuffer frames = swapBuffers();
      try {
        // Frames that follow a partial one could not be decoded, so the first failure is final.
        while (writeFailure == null && frames.hasRemaining()) {
          file.write(frames);
        }
        if (file.position() - syncedBytes >= SYNC_INTERVAL_BYTES) {
          file.force(false);
          syncedBytes = file.position();
        }
      } catch (IOException e) {
        writeFailure = e;
      }
      if (writeFailure != null) {
        throw new UncheckedIOException("Cannot write the event records", writeFailure);
      }
    }
  }
}
