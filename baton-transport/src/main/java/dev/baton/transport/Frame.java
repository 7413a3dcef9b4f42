package dev.baton.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.flush.FlushConsolidationHandler;

/** The unit on the wire: a 4-byte length, followed by these fields in order. */
record Frame(byte type, int serviceId, long requestId, ByteString payload) {
  /** A PeerHello from the dialing side. The empty HELLO in return accepts the connection. */
  static final byte HELLO = 1;

  static final byte KEEPALIVE = 2;
  static final byte REQUEST = 3;
  static final byte REPLY = 4;

  /** Fails a request or refuses a HELLO. The payload is the cause in UTF-8. */
  static final byte ERROR = 5;

  static final int MAX_PAYLOAD_BYTES = 96 << 20;
  private static final int HEADER_BYTES = 2 + Long.BYTES;
  private static final int MAX_COALESCED_FLUSH_COUNT = 256;

  static Frame createConnectionFrame(byte type, ByteString payload) {
    return new Frame(type, 0, 0, payload);
  }

  /** Adds the handlers that coalesce flushes and split the input into buffers for decode. */
  static void installFraming(ChannelPipeline pipeline) {
    int maxFrameBytes = Integer.BYTES + HEADER_BYTES + MAX_PAYLOAD_BYTES;
    var decoder =
        new LengthFieldBasedFrameDecoder(maxFrameBytes, 0, Integer.BYTES, 0, Integer.BYTES);
    decoder.setCumulator(ByteToMessageDecoder.COMPOSITE_CUMULATOR);
    pipeline.addLast(new FlushConsolidationHandler(MAX_COALESCED_FLUSH_COUNT, true), decoder);
  }

  static Frame decode(ByteBuf buffer) {
    return new Frame(
        buffer.readByte(),
        buffer.readUnsignedByte(),
        buffer.readLong(),
        UnsafeByteOperations.unsafeWrap(ByteBufUtil.getBytes(buffer)));
  }

  ByteBuf encode() {
    int length = HEADER_BYTES + payload.size();
    ByteBuf buffer = ByteBufAllocator.DEFAULT.directBuffer(Integer.BYTES + length);
    buffer.writeInt(length).writeByte(type).writeByte(serviceId).writeLong(requestId);
    payload.asReadOnlyByteBufferList().forEach(buffer::writeBytes);
    return buffer;
  }
}
