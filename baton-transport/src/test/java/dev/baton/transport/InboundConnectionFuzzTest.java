package dev.baton.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.baton.protocol.PeerHello;
import dev.baton.testsupport.Mutants;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;

class InboundConnectionFuzzTest {
  private static final TransportConfig CONFIG =
      new TransportConfig(
          "test",
          4,
          "a",
          InetSocketAddress.createUnresolved("localhost", 0),
          null,
          new EmptyMembershipHolder());
  private static final PeerHello HELLO =
      Handshake.createHello(CONFIG, "a").toBuilder().setSenderName("b").clearMembership().build();
  private static final int SERVICE_ID = 1;
  private static final ByteString REQUEST = ByteString.copyFromUtf8("request");
  private static final byte[] STREAM =
      Bytes.concat(
          encodeFrame(Frame.createConnectionFrame(Frame.HELLO, HELLO.toByteString())),
          encodeFrame(Frame.createConnectionFrame(Frame.KEEPALIVE, ByteString.EMPTY)),
          encodeFrame(new Frame(Frame.REQUEST, SERVICE_ID, 9, REQUEST)));

  @Provide
  Arbitrary<byte[]> generateMutants() {
    return Mutants.mutateBytes(List.of(STREAM), "c", "best");
  }

  @Property(seed = "1", tries = 100)
  void servesValidStreamHoweverItIsSplit(@ForAll @IntRange(min = 1, max = 100) int chunkBytes) {
    assertThat(serveStream(STREAM, chunkBytes)).containsExactly(REQUEST);
  }

  @Property(seed = "1", tries = 5000)
  void servesRequestsOnlyAfterAMatchingHello(
      @ForAll("generateMutants") byte[] stream,
      @ForAll @IntRange(min = 1, max = 100) int chunkBytes)
      throws IOException {
    if (!serveStream(stream, chunkBytes).isEmpty()) {
      ByteBuf input = Unpooled.wrappedBuffer(stream);
      Frame firstFrame =
          FrameDecoderTest.decodeFirstFrame(input.slice(0, Integer.BYTES + input.getInt(0)));

      assertThat(firstFrame.type()).isEqualTo(Frame.HELLO);
      assertThat(PeerHello.parseFrom(firstFrame.payload()).getAllFields())
          .isEqualTo(HELLO.getAllFields());
    }
  }

  @Example
  void boundsTheQueuedRepliesToRequestsThatArrivedTogether() {
    ByteString reply = ByteString.copyFrom(new byte[1 << 20]);
    var services = new ServiceRegistry();
    services.registerHandler(SERVICE_ID, (_, _) -> CompletableFuture.completedFuture(reply));
    var channel =
        new EmbeddedChannel(
            new ChannelOutboundHandlerAdapter() {
              // The peer reads nothing.
              @Override
              public void flush(ChannelHandlerContext context) {}
            });
    Frame.installFraming(channel.pipeline());
    channel.pipeline().addLast(new InboundConnection(CONFIG, Set.of("b"), services));
    channel.writeInbound(Unpooled.wrappedBuffer(STREAM));

    for (int requestId = 10; requestId < 210; requestId++) {
      channel.writeInbound(
          Unpooled.wrappedBuffer(
              encodeFrame(new Frame(Frame.REQUEST, SERVICE_ID, requestId, REQUEST))));
    }

    assertThat(channel.bytesBeforeWritable()).isBetween(1L, 70L << 20);
    channel.finishAndReleaseAll();
  }

  /** Returns the requests that reached the service. Throws if an exception left the pipeline. */
  private static List<ByteString> serveStream(byte[] stream, int chunkBytes) {
    List<ByteString> requests = new ArrayList<>();
    var services = new ServiceRegistry();
    services.registerHandler(
        SERVICE_ID,
        (_, payload) -> {
          requests.add(payload);
          return CompletableFuture.completedFuture(payload);
        });
    var channel = new EmbeddedChannel();
    Frame.installFraming(channel.pipeline());
    channel.pipeline().addLast(new InboundConnection(CONFIG, Set.of("b"), services));
    for (int offset = 0; offset < stream.length && channel.isOpen(); offset += chunkBytes) {
      channel.writeInbound(
          Unpooled.copiedBuffer(stream, offset, Math.min(chunkBytes, stream.length - offset)));
    }
    channel.finishAndReleaseAll();
    return requests;
  }

  private static byte[] encodeFrame(Frame frame) {
    ByteBuf buffer = frame.encode();
    try {
      return ByteBufUtil.getBytes(buffer);
    } finally {
      buffer.release();
    }
  }
}
