package dev.baton.harness.record;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Reads an event file while another process appends to it. */
public final class EventTailer implements AutoCloseable {
  private final FileChannel file;
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(1 << 20);

  public EventTailer(Path recordDirectory, Component component) {
    try {
      file = FileChannel.open(component.resolveFile(recordDirectory));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Passes on the complete frames that were appended since the previous call. */
  public void readNewEvents(Consumer<Event> consumer) {
    try {
      while (file.read(buffer) > 0) {
        buffer.flip();
        while (buffer.remaining() >= Short.BYTES
            && buffer.remaining() >= buffer.getShort(buffer.position())) {
          consumer.accept(EventCodec.readFrame(buffer, 0));
        }
        buffer.compact();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    try {
      file.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
