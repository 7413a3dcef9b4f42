package dev.baton.transport;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.flush.FlushConsolidationHandler;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/** The unit on the wire: a 4-byte length, followed by these fields in order. */
record Frame(byte type, int serviceId, long requestId, ByteString payload) {
  /** A PeerHello from the dialing side. The empty HELLO in return accepts the connection. */
  static final byte HELLO = 1;

  static final byte KEEPALIVE = 2;
  static final byte REQUEST = 3;
  static final byte REPLY = 4;

  /** Fails a request or refuses a HELLO. The payload is the cause in UTF-8. */
  static final byte ERROR = 5;

  /** A request that gets no reply. */
  static final byte MESSAGE = 6;

  static final int MAX_PAYLOAD_BYTES = 96 << 20;
  static final int HEADER_BYTES = 2 + Long.BYTES;

  /** An event loop copies at most this much at once, because it also answers keepalives. */
  static final int MAX_COPY_BYTES = 4 << 20;

  private static final int MAX_COALESCED_FLUSH_COUNT = 256;

  static Frame createConnectionFrame(byte type, ByteString payload) {
    return new Frame(type, 0, 0, payload);
  }

  /** Adds the handlers that coalesce flushes and decode the input into frames. */
  static void installFraming(ChannelPipeline pipeline) {
    pipeline.addLast(
        new FlushConsolidationHandler(MAX_COALESCED_FLUSH_COUNT, true), new FrameDecoder());
  }

  /** The result refers to a large payload, which {@link WriteSlicer} then copies in slices. */
  ByteBuf encode() {
    boolean isCopied = payload.size() <= MAX_COPY_BYTES;
    ByteBuf buffer =
        ByteBufAllocator.DEFAULT
            .directBuffer(Integer.BYTES + HEADER_BYTES + (isCopied ? payload.size() : 0))
            .writeInt(HEADER_BYTES + payload.size())
            .writeByte(type)
            .writeByte(serviceId)
            .writeLong(requestId);
    List<ByteBuffer> parts = payload.asReadOnlyByteBufferList();
    if (isCopied) {
      parts.forEach(buffer::writeBytes);
      return buffer;
    }
    // WriteSlicer's queue would append to a modifiable composite, and thereby copy all of it.
    return Unpooled.wrappedUnmodifiableBuffer(
        Stream.concat(Stream.of(buffer), parts.stream().map(Unpooled::wrappedBuffer))
            .toArray(ByteBuf[]::new));
  }
}
