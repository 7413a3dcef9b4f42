package dev.baton.server.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.baton.protocol.ServerFrame;
import dev.baton.protocol.ServerMessage;
import dev.baton.protocol.TaskNotification;
import dev.baton.protocol.TaskSpecification;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.ContinuationWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class FrameWriterTest {
  private static final int FRAME_BYTES = 512 << 10;

  private final List<WebSocketFrame> fragments = new ArrayList<>();
  private final List<ChannelPromise> pendingWrites = new ArrayList<>();
  private int drainCount;
  private final FrameWriter writer =
      new FrameWriter(
          new EmbeddedChannel(
              new ChannelOutboundHandlerAdapter() {
                @Override
                public void write(
                    ChannelHandlerContext context, Object frame, ChannelPromise promise) {
                  fragments.add((WebSocketFrame) frame);
                  pendingWrites.add(promise);
                }
              }),
          () -> drainCount++);

  @Test
  void writesLargeFrameOneFragmentAtATime() throws InvalidProtocolBufferException {
    var started = TaskSpecification.newBuilder().setInput(ByteString.copyFrom(new byte[1 << 20]));
    ServerFrame frame =
        ServerFrame.newBuilder()
            .addMessages(
                ServerMessage.newBuilder()
                    .setNotification(TaskNotification.newBuilder().setStarted(started)))
            .build();

    writer.writeFirstFragment(frame.toByteArray());
    assertThat(fragments).hasSize(1);
    while (writer.hasRemainingFragments()) {
      writer.writeNextFragment();
    }

    assertThat(fragments)
        .extracting(ContinuationWebSocketFrame.class::isInstance)
        .containsExactly(false, true, true);
    assertThat(fragments)
        .extracting(WebSocketFrame::isFinalFragment)
        .containsExactly(false, false, true);
    ByteBuf received = Unpooled.buffer();
    fragments.forEach(fragment -> received.writeBytes(fragment.content()));
    assertThat(ServerFrame.parseFrom(received.nioBuffer())).isEqualTo(frame);
  }

  @Test
  void limitsPendingBytesUntilPeerReads() {
    while (!writer.isFull()) {
      writer.writeFirstFragment(new byte[FRAME_BYTES]);
    }
    assertThat(pendingWrites).hasSize(FrameWriter.MAX_PENDING_BYTES / FRAME_BYTES);
    assertThat(drainCount).isZero();

    pendingWrites.forEach(ChannelPromise::trySuccess);

    assertThat(writer.isFull()).isFalse();
    assertThat(drainCount).isOne();
  }
}
