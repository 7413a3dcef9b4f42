package dev.baton.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WriteSlicerTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();
  private final Queue<ChannelPromise> pendingWrites = new ArrayDeque<>();
  private final byte[] content = new byte[3 * WriteSlicer.SLICE_BYTES];

  @BeforeEach
  void addHandlers() {
    new Random(1).nextBytes(content);
    channel
        .pipeline()
        .addLast(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void write(
                  ChannelHandlerContext context, Object message, ChannelPromise promise) {
                output.writeBytes(ByteBufUtil.getBytes((ByteBuf) message));
                ((ByteBuf) message).release();
                pendingWrites.add(promise);
              }
            },
            new WriteSlicer(channel));
  }

  @Test
  void writesOneSliceAtATimeInOrder() {
    ChannelFuture first =
        channel.writeAndFlush(Unpooled.wrappedBuffer(content, 0, content.length - 10));
    ChannelFuture second =
        channel.writeAndFlush(Unpooled.wrappedBuffer(content, content.length - 10, 10));

    for (int sliceCount = 1; sliceCount <= 3; sliceCount++) {
      assertThat(output.size()).isEqualTo(sliceCount * WriteSlicer.SLICE_BYTES);
      assertThat(first.isDone()).isFalse();
      pendingWrites.remove().trySuccess();
      channel.runPendingTasks();
    }

    assertThat(output.toByteArray()).isEqualTo(content);
    assertThat(first.isSuccess()).isTrue();
    assertThat(second.isSuccess()).isTrue();
  }

  @Test
  void countsQueuedBytesAndReleasesThemAtClose() {
    ByteBuf buffer = Unpooled.wrappedBuffer(content);
    ChannelFuture write = channel.writeAndFlush(buffer);
    assertThat(channel.isWritable()).isFalse();

    channel.finishAndReleaseAll();

    assertThat(write.cause()).isNotNull();
    assertThat(buffer.refCnt()).isZero();
  }
}
