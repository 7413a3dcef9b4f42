package dev.baton.server.http.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WriteFailureFilterTest {
  private final EmbeddedChannel channel = new EmbeddedChannel(new WriteFailureFilter());

  @Test
  void completesWriteOnlyOnceItIsFlushed() {
    ChannelFuture write = channel.write(createFrame());
    assertThat(write.isDone()).isFalse();

    channel.flush();
    assertThat(write.isSuccess()).isTrue();
  }

  @Test
  void failsOnlyTheFirstWriteOfLostConnectionAndReleasesLaterOnes() {
    List<ChannelFuture> writes =
        Stream.generate(() -> channel.write(createFrame())).limit(3).toList();
    // A close would also remove the filter, which a real channel does only later.
    ChannelOutboundBuffer pendingWrites = channel.unsafe().outboundBuffer();
    pendingWrites.addFlush();
    writes.forEach(_ -> pendingWrites.remove(new IOException("Connection reset")));
    ByteBuf laterFrame = createFrame();

    assertThat(channel.write(laterFrame).isSuccess()).isTrue();
    assertThat(laterFrame.refCnt()).isZero();
    assertThat(writes)
        .allMatch(ChannelFuture::isDone)
        .map(ChannelFuture::isSuccess)
        .containsExactly(false, true, true);
  }

  private static ByteBuf createFrame() {
    return Unpooled.buffer().writeByte(1);
  }
}
