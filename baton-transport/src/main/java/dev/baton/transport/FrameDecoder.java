package dev.baton.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Splits the input into {@link Frame}s, and copies a large payload in parts as it arrives. */
final class FrameDecoder extends ByteToMessageDecoder {
  private @Nullable Frame partialFrame;
  private int payloadBytes;

  FrameDecoder() {
    setCumulator(COMPOSITE_CUMULATOR);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> frames) {
    if (partialFrame == null) {
      if (input.readableBytes() < Integer.BYTES + Frame.HEADER_BYTES) {
        return;
      }
      partialFrame = readHeader(input);
    }
    ByteString payload = partialFrame.payload();
    int partBytes = Math.min(payloadBytes - payload.size(), Frame.MAX_COPY_BYTES);
    if (input.readableBytes() < partBytes) {
      return;
    }
    byte[] part = ByteBufUtil.getBytes(input.readSlice(partBytes));
    partialFrame =
        new Frame(
            partialFrame.type(),
            partialFrame.serviceId(),
            partialFrame.requestId(),
            payload.concat(UnsafeByteOperations.unsafeWrap(part)));
    if (partialFrame.payload().size() == payloadBytes) {
      frames.add(partialFrame);
      partialFrame = null;
    }
  }

  private Frame readHeader(ByteBuf input) {
    long sizeBytes = input.readUnsignedInt() - Frame.HEADER_BYTES;
    if (sizeBytes < 0 || sizeBytes > Frame.MAX_PAYLOAD_BYTES) {
      throw new CorruptedFrameException(
          "payload_bytes=%d, expected 0 to %d".formatted(sizeBytes, Frame.MAX_PAYLOAD_BYTES));
    }
    payloadBytes = (int) sizeBytes;
    return new Frame(
        input.readByte(), input.readUnsignedByte(), input.readLong(), ByteString.EMPTY);
  }
}
