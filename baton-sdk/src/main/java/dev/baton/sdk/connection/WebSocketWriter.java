package dev.baton.sdk.connection;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.SecureRandom;

/** Writes a client's WebSocket frames, each with one call of the stream. */
final class WebSocketWriter {
  /**
   * Each fragment renews the lease, which a large one would outlast on a slow link. This is the
   * largest length that fits 16 bits.
   */
  static final int MAX_FRAGMENT_BYTES = 0xffff;

  private static final int MAX_HEADER_BYTES = 8;
  private static final int MASK_BIT = 0x80;
  private static final int EXTENDED_LENGTH = 126;

  private final OutputStream output;
  private final SecureRandom random = new SecureRandom();

  /** The mask is applied in whole words, which may end behind the payload. */
  private final ByteBuffer frame =
      ByteBuffer.allocate(MAX_HEADER_BYTES + MAX_FRAGMENT_BYTES + Long.BYTES);

  WebSocketWriter(OutputStream output) {
    this.output = output;
  }

  /** Consumes the remaining bytes of {@code payload}. */
  void writeMessage(int opcode, ByteBuffer payload) throws IOException {
    int fragmentOpcode = opcode;
    do {
      int length = Math.min(MAX_FRAGMENT_BYTES, payload.remaining());
      int finalBit = length == payload.remaining() ? Opcodes.FINAL_BIT : 0;
      writeFrame(finalBit | fragmentOpcode, payload.slice(payload.position(), length));
      payload.position(payload.position() + length);
      fragmentOpcode = Opcodes.CONTINUATION;
    } while (payload.hasRemaining());
  }

  private void writeFrame(int firstByte, ByteBuffer payload) throws IOException {
    int length = payload.remaining();
    frame.clear().put((byte) firstByte).put((byte) (MASK_BIT | Math.min(length, EXTENDED_LENGTH)));
    if (length >= EXTENDED_LENGTH) {
      frame.putShort((short) length);
    }
    int mask = random.nextInt();
    int payloadIndex = frame.putInt(mask).position();
    frame.put(payload);
    long wordMask = ((long) mask << Integer.SIZE) | Integer.toUnsignedLong(mask);
    for (int index = payloadIndex; index < frame.position(); index += Long.BYTES) {
      frame.putLong(index, frame.getLong(index) ^ wordMask);
    }
    output.write(frame.array(), 0, frame.position());
  }
}
