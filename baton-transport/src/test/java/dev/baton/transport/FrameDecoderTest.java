package dev.baton.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FrameDecoderTest {
  private static final int READ_BYTES = 65_521;

  @ParameterizedTest
  @ValueSource(
      ints = {0, 1, Frame.MAX_COPY_BYTES, Frame.MAX_COPY_BYTES + 1, 3 * Frame.MAX_COPY_BYTES})
  void decodesConsecutiveFramesWithoutALargeCopy(int payloadBytes) {
    byte[] payload = new byte[payloadBytes];
    new Random(1).nextBytes(payload);
    var frame = new Frame(Frame.REQUEST, 200, 7, ByteString.copyFrom(payload));
    ByteBuf stream = Unpooled.wrappedBuffer(frame.encode(), frame.encode());
    var channel = new EmbeddedChannel(new FrameDecoder());

    while (stream.isReadable()) {
      channel.writeInbound(stream.readBytes(Math.min(READ_BYTES, stream.readableBytes())));
    }
    stream.release();

    assertThat(channel.inboundMessages()).containsExactly(frame, frame);
    assertThat(channel.<Frame>readInbound().payload().asReadOnlyByteBufferList())
        .allMatch(part -> part.remaining() <= Frame.MAX_COPY_BYTES);
  }

  @ParameterizedTest
  @ValueSource(
      ints = {-1, Frame.HEADER_BYTES - 1, Frame.HEADER_BYTES + Frame.MAX_PAYLOAD_BYTES + 1})
  void refusesInvalidLength(int length) {
    ByteBuf header = Unpooled.buffer().writeInt(length).writeZero(Frame.HEADER_BYTES);

    assertThatThrownBy(() -> decodeFirstFrame(header)).hasMessageContaining("payload_bytes=");
  }

  static Frame decodeFirstFrame(ByteBuf input) {
    var channel = new EmbeddedChannel(new FrameDecoder());
    channel.writeInbound(input);
    return channel.readInbound();
  }
}
