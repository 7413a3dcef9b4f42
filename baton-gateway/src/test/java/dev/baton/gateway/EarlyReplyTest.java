package dev.baton.gateway;

import static dev.baton.gateway.GatewayFixture.createPost;
import static dev.baton.gateway.GatewayFixture.waitUntil;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_DECLINED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_UNKNOWN;
import static io.netty.handler.codec.http2.Http2FrameTypes.DATA;
import static io.netty.handler.codec.http2.Http2FrameTypes.HEADERS;
import static io.netty.handler.codec.http2.Http2FrameTypes.RST_STREAM;
import static io.netty.handler.codec.http2.Http2FrameTypes.SETTINGS;
import static io.netty.handler.codec.http2.Http2FrameTypes.WINDOW_UPDATE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import dev.baton.protocol.AttemptStatus;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Flags;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** An HTTP/2 provider replies before it has read a body that exceeds its flow-control window. */
class EarlyReplyTest {
  private static final int BODY_BYTES = 300_000;
  private static final int PREFACE_BYTES = 24;
  private static final int END_OF_REPLY = Http2Flags.END_HEADERS | Http2Flags.END_STREAM;
  // Entries of HPACK's static table.
  private static final byte STATUS_200 = (byte) 0x88;
  private static final byte STATUS_400 = (byte) 0x8c;

  private interface ActionAfterReply {
    void runAction(DataOutputStream output, int streamId) throws IOException;
  }

  @AutoClose final GatewayFixture fixture = new GatewayFixture();
  private final AtomicInteger receivedBytes = new AtomicInteger();

  @Test
  void sendsRestOfBodyAfterEarlySuccess() throws IOException {
    AttemptStatus status =
        sendLargeCall(
            STATUS_200,
            (output, streamId) -> {
              writeFrame(output, WINDOW_UPDATE, 0, 0, Ints.toByteArray(BODY_BYTES));
              writeFrame(output, WINDOW_UPDATE, 0, streamId, Ints.toByteArray(BODY_BYTES));
            });

    assertThat(status).isEqualTo(ATTEMPT_STATUS_SUCCEEDED);
    waitUntil(() -> receivedBytes.get() == BODY_BYTES);
  }

  @Test
  void leavesEarlySuccessUnknownIfConnectionEndsBeforeBody() throws IOException {
    assertThat(sendLargeCall(STATUS_200, (output, _) -> output.close()))
        .isEqualTo(ATTEMPT_STATUS_UNKNOWN);
  }

  @Test
  void acceptsEarlySuccessIfProviderNeedsNoMoreOfBody() throws IOException {
    AttemptStatus status =
        sendLargeCall(
            STATUS_200,
            (output, streamId) -> writeFrame(output, RST_STREAM, 0, streamId, Ints.toByteArray(0)));

    assertThat(status).isEqualTo(ATTEMPT_STATUS_SUCCEEDED);
  }

  @Test
  void acceptsEarlyRefusal() throws IOException {
    assertThat(sendLargeCall(STATUS_400, (_, _) -> {})).isEqualTo(ATTEMPT_STATUS_DECLINED);
  }

  private AttemptStatus sendLargeCall(byte encodedStatus, ActionAfterReply action)
      throws IOException {
    try (var server =
        new ScriptedSocketServer(socket -> serveConnection(socket, encodedStatus, action))) {
      fixture.configureProvider(server.getUrl(), "http_version: '2'");
      return fixture.sendCall(createPost("/messages", "x".repeat(BODY_BYTES))).getStatus();
    }
  }

  private void serveConnection(Socket socket, byte encodedStatus, ActionAfterReply action)
      throws IOException {
    var input = new DataInputStream(socket.getInputStream());
    var output = new DataOutputStream(socket.getOutputStream());
    input.skipNBytes(PREFACE_BYTES);
    writeFrame(output, SETTINGS, 0, 0, new byte[0]);
    while (true) {
      int lengthAndType = input.readInt();
      int payloadBytes = lengthAndType >>> 8;
      input.skipNBytes(1);
      int streamId = input.readInt();
      input.skipNBytes(payloadBytes);
      if ((byte) lengthAndType == DATA
          && receivedBytes.addAndGet(payloadBytes) == Http2CodecUtil.DEFAULT_WINDOW_SIZE
          && payloadBytes > 0) {
        writeFrame(output, HEADERS, END_OF_REPLY, streamId, new byte[] {encodedStatus});
        action.runAction(output, streamId);
      }
    }
  }

  private static void writeFrame(
      DataOutputStream output, byte type, int flags, int streamId, byte[] payload)
      throws IOException {
    output.writeInt((payload.length << 8) | type);
    output.write(flags);
    output.writeInt(streamId);
    output.write(payload);
  }
}
