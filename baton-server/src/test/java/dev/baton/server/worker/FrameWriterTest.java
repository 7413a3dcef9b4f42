package dev.baton.server.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.baton.protocol.ServerFrame;
import dev.baton.protocol.ServerMessage;
import dev.baton.protocol.TaskNotification;
import dev.baton.protocol.TaskSpecification;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.WebSocketBase;
import io.vertx.core.http.WebSocketFrame;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class FrameWriterTest {
  private final List<WebSocketFrame> fragments = new ArrayList<>();
  private final FrameWriter writer =
      new FrameWriter(
          Reflection.newProxy(
              WebSocketBase.class,
              (_, _, arguments) -> {
                fragments.add((WebSocketFrame) arguments[0]);
                return null;
              }));

  @Test
  void writesLargeFrameOneFragmentAtATime() throws InvalidProtocolBufferException {
    var started = TaskSpecification.newBuilder().setInput(ByteString.copyFrom(new byte[1 << 20]));
    ServerFrame frame =
        ServerFrame.newBuilder()
            .addMessages(
                ServerMessage.newBuilder()
                    .setNotification(TaskNotification.newBuilder().setStarted(started)))
            .build();

    writer.writeFirstFragment(Buffer.buffer(frame.toByteArray()));
    assertThat(fragments).hasSize(1);
    while (writer.hasRemainingFragments()) {
      writer.writeNextFragment();
    }

    assertThat(fragments)
        .extracting(WebSocketFrame::isContinuation)
        .containsExactly(false, true, true);
    assertThat(fragments).extracting(WebSocketFrame::isFinal).containsExactly(false, false, true);
    Buffer received = Buffer.buffer();
    fragments.forEach(fragment -> received.appendBuffer(fragment.binaryData()));
    assertThat(ServerFrame.parseFrom(received.getBytes())).isEqualTo(frame);
  }
}
