package dev.baton.sdk.connection;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import dev.baton.protocol.Limits;
import dev.baton.protocol.ServerFrame;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads a server's WebSocket frames, and collects the fragments of a message in a reused array. */
final class WebSocketReader {
  /** Only a frame with an unusually large history or payload needs more. */
  private static final int MAX_RETAINED_BYTES = 4 << 20;

  private static final int MAX_MESSAGE_BYTES = 2 * Limits.MAX_COMPENSATING_HISTORY_BYTES;
  private static final int MAX_CONTROL_BYTES = 125;

  private final DataInputStream input;
  private final Consumer<byte[]> pingListener;
  private final Consumer<byte[]> pongListener;
  private byte[] buffer = new byte[0];
  private String closeCause = "";

  WebSocketReader(InputStream input, Consumer<byte[]> pingListener, Consumer<byte[]> pongListener) {
    this.input = new DataInputStream(new BufferedInputStream(input));
    this.pingListener = pingListener;
    this.pongListener = pongListener;
  }

  /** Blocks for the next binary message. Returns null if the server has sent a close frame. */
  @Nullable ServerFrame readFrame() throws IOException {
    if (buffer.length > MAX_RETAINED_BYTES) {
      buffer = new byte[0];
    }
    int byteCount = 0;
    while (true) {
      int firstByte = input.readUnsignedByte();
      int opcode = firstByte & ~Opcodes.FINAL_BIT;
      switch (opcode) {
        case Opcodes.BINARY, Opcodes.CONTINUATION -> {
          int length = readLength(MAX_MESSAGE_BYTES - byteCount);
          buffer = Bytes.ensureCapacity(buffer, byteCount + length, /* padding= */ byteCount);
          input.readFully(buffer, byteCount, length);
          byteCount += length;
          if (firstByte != opcode) {
            return ServerFrame.parser().parseFrom(buffer, 0, byteCount);
          }
        }
        case Opcodes.PING -> pingListener.accept(readControlPayload());
        case Opcodes.PONG -> pongListener.accept(readControlPayload());
        case Opcodes.CLOSE -> {
          closeCause = describeClose(readControlPayload());
          return null;
        }
        default -> throw new ProtocolException("Unexpected WebSocket opcode=" + opcode);
      }
    }
  }

  String getCloseCause() {
    return closeCause;
  }

  private byte[] readControlPayload() throws IOException {
    byte[] payload = new byte[readLength(MAX_CONTROL_BYTES)];
    input.readFully(payload);
    return payload;
  }

  private int readLength(int maxLength) throws IOException {
    // Negative if the frame is masked, which a server's frame never is.
    int shortLength = input.readByte();
    long length =
        switch (shortLength) {
          case 126 -> input.readUnsignedShort();
          case 127 -> input.readLong();
          default -> shortLength;
        };
    if (length < 0 || length > maxLength) {
      throw new ProtocolException(
          "A WebSocket frame has length=%d, expected 0 to %d".formatted(length, maxLength));
    }
    return (int) length;
  }

  private static String describeClose(byte[] payload) {
    if (payload.length < Short.BYTES) {
      return "closed";
    }
    ByteBuffer fields = ByteBuffer.wrap(payload);
    return "closed with status %d %s".formatted(fields.getShort(), UTF_8.decode(fields)).strip();
  }
}
