package dev.baton.sdk.connection;

import com.google.common.primitives.Bytes;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.baton.protocol.ServerFrame;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

/** Collects the parts of each WebSocket message in one reused array. */
final class FrameAssembler {
  /** Only a frame with an unusually large history or payload needs more. */
  private static final int MAX_RETAINED_BYTES = 4 << 20;

  private byte[] buffer = new byte[0];
  private int byteCount;

  void addPart(ByteBuffer part) {
    int partBytes = part.remaining();
    buffer = Bytes.ensureCapacity(buffer, byteCount + partBytes, /* padding= */ byteCount);
    part.get(buffer, byteCount, partBytes);
    byteCount += partBytes;
  }

  /** Parses and removes the collected parts. The frame shares no memory with them. */
  ServerFrame takeFrame() {
    try {
      return ServerFrame.parser().parseFrom(buffer, 0, byteCount);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    } finally {
      byteCount = 0;
      if (buffer.length > MAX_RETAINED_BYTES) {
        buffer = new byte[0];
      }
    }
  }
}
