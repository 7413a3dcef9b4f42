package dev.baton.gateway;

import static dev.baton.gateway.GatewayFixture.VALID_PERMIT;
import static dev.baton.gateway.GatewayFixture.createPost;
import static dev.baton.gateway.GatewayFixture.waitUntil;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_NOT_SENT;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static io.netty.handler.codec.http2.Http2CodecUtil.SETTINGS_HEADER_TABLE_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.SETTINGS_MAX_CONCURRENT_STREAMS;
import static io.netty.handler.codec.http2.Http2CodecUtil.SETTINGS_MAX_HEADER_LIST_SIZE;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2HeadersDecoder;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The extremes of each setting that RFC 9113, section 6.5.2, allows a server to send. */
class Http2SettingsTest {
  private static final String HTTP_2 = "http_version: '2'";
  private static final int PREFACE_BYTES = 24;
  private static final int BODY_BYTES = 100_000;

  /** The static table's entry for ":status: 204". */
  private static final byte[] NO_CONTENT_HEADERS = {(byte) 0x89};

  @AutoClose final GatewayFixture fixture = new GatewayFixture();
  private final List<Socket> connections = new CopyOnWriteArrayList<>();
  private final List<Integer> receivedBodySizes = new CopyOnWriteArrayList<>();

  @ParameterizedTest
  @CsvSource({
    "1, 0",
    "1, 1",
    "1, 4294967295",
    "2, 0",
    "3, 1",
    "3, 2147483648",
    "3, 4294967295",
    "4, 0",
    "4, 1",
    "4, 2147483647",
    "5, 16384",
    "5, 16777215",
    "6, 2147483648",
    "6, 4294967295",
    "0, 4294967295",
    "8, 1",
    "9, 1",
    "65535, 4294967295"
  })
  void completesCallsUnderSetting(int identifier, long value) throws IOException {
    try (var server = createServer(identifier, value)) {
      fixture.configureProvider(server.getUrl(), HTTP_2, "idle_timeout: 10m");

      for (int index = 0; index < 3; index++) {
        assertThat(fixture.sendCall(createPost("/holds", "x".repeat(BODY_BYTES))).getStatus())
            .isEqualTo(ATTEMPT_STATUS_SUCCEEDED);
      }

      assertThat(receivedBodySizes).containsExactly(BODY_BYTES, BODY_BYTES, BODY_BYTES);
      assertThat(connections).hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1})
  void reportsCallAsNotSentIfNoHeaderFits(long maxBytes) throws IOException {
    try (var server = createServer(SETTINGS_MAX_HEADER_LIST_SIZE, maxBytes)) {
      fixture.configureProvider(server.getUrl(), HTTP_2);

      assertThat(fixture.sendCall("/holds"))
          .isEqualTo(AttemptResults.createResult(ATTEMPT_STATUS_NOT_SENT, "headers_too_large"));
    }
  }

  @Test
  void waitsOnOneConnectionWhileServerAllowsNoStream() throws Exception {
    try (var server = createServer(SETTINGS_MAX_CONCURRENT_STREAMS, 0)) {
      fixture.configureProvider(server.getUrl(), HTTP_2, "idle_timeout: 10m");
      var call = fixture.startCall("/holds", VALID_PERMIT);
      waitUntil(() -> !connections.isEmpty());
      Thread.sleep(Duration.ofSeconds(1));
      assertThat(connections.size()).isEqualTo(1);

      writeSetting(connections.getFirst(), SETTINGS_MAX_CONCURRENT_STREAMS, 100);

      assertThat(call.join().getStatus()).isEqualTo(ATTEMPT_STATUS_SUCCEEDED);
    }
  }

  private ScriptedSocketServer createServer(int identifier, long value) throws IOException {
    return new ScriptedSocketServer(
        socket -> {
          writeSetting(socket, identifier, value);
          connections.add(socket);
          try {
            var decoder = new DefaultHttp2HeadersDecoder();
            if (identifier == SETTINGS_HEADER_TABLE_SIZE) {
              decoder.maxHeaderTableSize(value);
            }
            serveRequests(
                socket, decoder, identifier != SETTINGS_INITIAL_WINDOW_SIZE || value < BODY_BYTES);
          } catch (Http2Exception e) {
            throw new IOException(e);
          }
        });
  }

  private void serveRequests(
      Socket socket, DefaultHttp2HeadersDecoder decoder, boolean needsStreamWindow)
      throws IOException, Http2Exception {
    var input = new DataInputStream(socket.getInputStream());
    input.skipNBytes(PREFACE_BYTES);
    Map<Integer, Integer> bodySizes = new HashMap<>();
    while (true) {
      int lengthAndType = input.readInt();
      byte type = (byte) lengthAndType;
      var flags = new Http2Flags(input.readByte());
      int streamId = input.readInt();
      byte[] payload = input.readNBytes(lengthAndType >>> 8);
      if (type == Http2FrameTypes.SETTINGS && !flags.ack()) {
        writeFrame(socket, type, Http2Flags.ACK, 0, new byte[0]);
      } else if (type == Http2FrameTypes.PING) {
        writeFrame(socket, type, Http2Flags.ACK, 0, payload);
      } else if (type == Http2FrameTypes.HEADERS) {
        decoder.decodeHeaders(streamId, Unpooled.wrappedBuffer(payload));
        writeWindowUpdate(socket, 0);
        if (needsStreamWindow) {
          writeWindowUpdate(socket, streamId);
        }
      } else if (type == Http2FrameTypes.DATA) {
        int bodyBytes = bodySizes.merge(streamId, payload.length, Integer::sum);
        if (flags.endOfStream()) {
          receivedBodySizes.add(bodyBytes);
          int replyFlags = Http2Flags.END_HEADERS | Http2Flags.END_STREAM;
          writeFrame(socket, Http2FrameTypes.HEADERS, replyFlags, streamId, NO_CONTENT_HEADERS);
        }
      }
    }
  }

  private static void writeSetting(Socket socket, int identifier, long value) throws IOException {
    byte[] payload =
        ByteBuffer.allocate(6).putShort((short) identifier).putInt((int) value).array();
    writeFrame(socket, Http2FrameTypes.SETTINGS, 0, 0, payload);
  }

  private static void writeWindowUpdate(Socket socket, int streamId) throws IOException {
    byte[] payload = ByteBuffer.allocate(4).putInt(BODY_BYTES).array();
    writeFrame(socket, Http2FrameTypes.WINDOW_UPDATE, 0, streamId, payload);
  }

  private static void writeFrame(Socket socket, byte type, int flags, int streamId, byte[] payload)
      throws IOException {
    socket
        .getOutputStream()
        .write(
            ByteBuffer.allocate(9 + payload.length)
                .putInt(payload.length << 8 | type)
                .put((byte) flags)
                .putInt(streamId)
                .put(payload)
                .array());
  }
}
