package dev.baton.sdk.connection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.baton.protocol.ServerFrame;
import dev.baton.protocol.ServerMessage;
import dev.baton.protocol.TaskHistory;
import dev.baton.sdk.ClusterEndpoint;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.SelfSignedCertificate;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.ProxySelector;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The connector, reader and writer against Vert.x's implementation of the protocol. */
@Timeout(60)
class WebSocketClientTest {
  private final Vertx vertx = Vertx.vertx();
  private final List<String> requestTargets = new CopyOnWriteArrayList<>();

  @AfterEach
  void stopServers() {
    vertx.close().await();
  }

  @Test
  void exchangesMessagesOfEveryLengthEncoding() throws IOException {
    try (Socket socket = connect(ClusterEndpoint.of(startEchoServer() + "/prefix"))) {
      for (int boundary : List.of(20, 126, 1 << 16, 1 << 17)) {
        for (int payloadBytes = boundary - 20; payloadBytes <= boundary; payloadBytes++) {
          assertEcho(socket, payloadBytes);
        }
      }
    }
    assertThat(requestTargets).containsExactly("/prefix/v1/worker");
  }

  @Test
  @SuppressWarnings("removal") // Its replacement is a further dependency, for this test alone.
  void acceptsACertificateOnlyForItsHostName() throws IOException {
    var certificate = SelfSignedCertificate.create("localhost");
    var options =
        new HttpServerOptions().setSsl(true).setKeyCertOptions(certificate.keyCertOptions());
    int port = startServer(options, this::echoMessages);
    Path caFile = Path.of(certificate.certificatePath());

    try (Socket socket =
        connect(ClusterEndpoint.of("https://localhost:" + port).withCaFile(caFile))) {
      assertEcho(socket, 100_000);
    }
    assertThatThrownBy(
            () -> connect(ClusterEndpoint.of("https://127.0.0.1:" + port).withCaFile(caFile)))
        .isInstanceOf(SSLHandshakeException.class);
    assertThatThrownBy(() -> connect(ClusterEndpoint.of("https://localhost:" + port)))
        .isInstanceOf(SSLHandshakeException.class);
    certificate.delete();
  }

  @Test
  void tunnelsThroughTheDefaultProxy() throws IOException {
    int serverPort = URI.create(startEchoServer()).getPort();
    var client = vertx.createNetClient();
    int proxyPort =
        startServer(
            new HttpServerOptions(),
            request -> {
              requestTargets.add(request.uri());
              client
                  .connect(serverPort, "127.0.0.1")
                  .onSuccess(
                      server ->
                          request
                              .toNetSocket()
                              .onSuccess(
                                  tunnel -> {
                                    tunnel.pipeTo(server);
                                    server.pipeTo(tunnel);
                                  }));
            });
    ProxySelector original = ProxySelector.getDefault();
    ProxySelector.setDefault(
        ProxySelector.of(new InetSocketAddress(InetAddress.getLoopbackAddress(), proxyPort)));
    try (Socket socket = connect(ClusterEndpoint.of("http://baton.invalid:7100"))) {
      assertEcho(socket, 1_000);
    } finally {
      ProxySelector.setDefault(original);
      client.close().await();
    }
    assertThat(requestTargets).containsExactly("baton.invalid:7100", "/v1/worker");
  }

  @Test
  void explainsARefusedToken() {
    int port =
        startServer(
            new HttpServerOptions(), request -> request.response().setStatusCode(403).end());

    assertThatThrownBy(() -> connect(ClusterEndpoint.of("http://127.0.0.1:" + port)))
        .hasMessage("HTTP status 403; a token with the worker role is required");
  }

  @Test
  void readsControlFramesBetweenFragmentsAndTheReasonOfAClose() throws IOException {
    List<String> controlFrames = new ArrayList<>();
    var reader =
        new WebSocketReader(
            parseHex("02020a02" + "890161" + "8a0162" + "80021007" + "880403f06e6f"),
            payload -> controlFrames.add("ping " + (char) payload[0]),
            payload -> controlFrames.add("pong " + (char) payload[0]));

    assertThat(reader.readFrame().getMessages(0).getPing()).isEqualTo(7);
    assertThat(controlFrames).containsExactly("ping a", "pong b");
    assertThat(reader.readFrame()).isNull();
    assertThat(reader.getCloseCause()).isEqualTo("closed with status 1008 no");
  }

  /** A text frame, a reserved bit, a mask, a long ping, and two lengths beyond the limit. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "8100",
        "c200",
        "8280",
        "897e007e",
        "827f0000000100000000",
        "827fffffffffffffffff"
      })
  void refusesAnInvalidFrame(String frame) {
    var reader = new WebSocketReader(parseHex(frame), payload -> {}, payload -> {});

    assertThatThrownBy(reader::readFrame).isInstanceOf(ProtocolException.class);
  }

  private static ByteArrayInputStream parseHex(String digits) {
    return new ByteArrayInputStream(HexFormat.of().parseHex(digits));
  }

  private static Socket connect(ClusterEndpoint endpoint) throws IOException {
    return new WebSocketConnector(endpoint.getServerUrls().getFirst(), endpoint).connect();
  }

  private static void assertEcho(Socket socket, int payloadBytes) throws IOException {
    byte[] payload = new byte[payloadBytes];
    new Random(payloadBytes).nextBytes(payload);
    var history = TaskHistory.newBuilder().addEvents(ByteString.copyFrom(payload));
    ServerFrame frame =
        ServerFrame.newBuilder()
            .addMessages(ServerMessage.newBuilder().setHistory(history))
            .build();

    new WebSocketWriter(socket.getOutputStream())
        .writeMessage(Opcodes.BINARY, ByteBuffer.wrap(frame.toByteArray()));

    assertThat(new WebSocketReader(socket.getInputStream(), ping -> {}, pong -> {}).readFrame())
        .isEqualTo(frame);
  }

  private String startEchoServer() {
    return "http://127.0.0.1:" + startServer(new HttpServerOptions(), this::echoMessages);
  }

  private void echoMessages(HttpServerRequest request) {
    requestTargets.add(request.uri());
    request
        .toWebSocket()
        .onSuccess(socket -> socket.binaryMessageHandler(socket::writeBinaryMessage));
  }

  private int startServer(HttpServerOptions options, Handler<HttpServerRequest> handler) {
    return vertx
        .createHttpServer(options)
        .requestHandler(handler)
        .listen(0, "127.0.0.1")
        .await()
        .actualPort();
  }
}
