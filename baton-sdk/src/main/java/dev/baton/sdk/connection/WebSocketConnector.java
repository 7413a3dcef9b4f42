package dev.baton.sdk.connection;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableMap;
import dev.baton.sdk.ClusterEndpoint;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.Socket;
import java.net.URI;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;

/**
 * Opens one WebSocket connection on a blocking socket, through the JVM's default proxy. The JDK's
 * WebSocket client costs more CPU. See journal/worker-runtime.md.
 */
final class WebSocketConnector {
  /** The connect timeout detects a lost server, so this one can wait for an overloaded server. */
  private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(15);

  private static final int MAX_RESPONSE_HEAD_BYTES = 32 << 10;
  private static final int KEY_BYTES = 16;
  private static final Pattern STATUS_LINE = Pattern.compile("HTTP/1\\.[01] (\\d{3})");

  private final URI serverUrl;
  private final ClusterEndpoint endpoint;
  private final Proxy proxy;
  private final Socket tcpSocket;

  WebSocketConnector(URI serverUrl, ClusterEndpoint endpoint) {
    this.serverUrl = serverUrl;
    this.endpoint = endpoint;
    proxy = selectProxy(serverUrl);
    tcpSocket = new Socket(proxy);
  }

  /** Returns a socket whose next bytes are WebSocket frames. */
  Socket connect() throws IOException {
    boolean isSecure = serverUrl.getScheme().equals("https");
    String host = CharMatcher.anyOf("[]").trimFrom(serverUrl.getHost());
    int defaultPort = isSecure ? 443 : 80;
    int port = serverUrl.getPort() < 0 ? defaultPort : serverUrl.getPort();
    tcpSocket.connect(
        proxy.type() == Proxy.Type.DIRECT
            ? new InetSocketAddress(host, port)
            : InetSocketAddress.createUnresolved(host, port),
        (int) ClusterEndpoint.CONNECT_TIMEOUT.toMillis());
    tcpSocket.setTcpNoDelay(true);
    tcpSocket.setSoTimeout((int) HANDSHAKE_TIMEOUT.toMillis());
    Socket socket = isSecure ? startTls(host, port) : tcpSocket;
    socket.getOutputStream().write(formatRequest().getBytes(ISO_8859_1));
    checkResponse(readResponseHead(socket.getInputStream()));
    return socket;
  }

  /** Ends every blocked call on the socket. Any thread may call it. */
  void disconnect() {
    try {
      tcpSocket.close(); // Closing a TLS socket would wait for its blocked writer.
    } catch (IOException e) {
      // The descriptor is released even then.
    }
  }

  /** Selects what {@link java.net.http.HttpClient} does, which ignores SOCKS proxies. */
  private static Proxy selectProxy(URI url) {
    ProxySelector selector = ProxySelector.getDefault();
    return selector == null
        ? Proxy.NO_PROXY
        : selector.select(url).stream()
            .findFirst()
            .filter(proxy -> proxy.type() == Proxy.Type.HTTP)
            .orElse(Proxy.NO_PROXY);
  }

  private Socket startTls(String host, int port) throws IOException {
    var socket =
        (SSLSocket)
            endpoint
                .createSslContext()
                .getSocketFactory()
                .createSocket(tcpSocket, host, port, /* autoClose= */ true);
    SSLParameters parameters = socket.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    socket.setSSLParameters(parameters);
    socket.startHandshake();
    return socket;
  }

  private String formatRequest() {
    byte[] key = new byte[KEY_BYTES];
    new SecureRandom().nextBytes(key);
    URI url = URI.create(serverUrl.toASCIIString());
    var request = new StringBuilder("GET " + url.getRawPath() + "/v1/worker HTTP/1.1\r\n");
    ImmutableMap.<String, String>builder()
        .put("Host", url.getHost() + (url.getPort() < 0 ? "" : ":" + url.getPort()))
        .put("Upgrade", "websocket")
        .put("Connection", "Upgrade")
        .put("Sec-WebSocket-Version", "13")
        .put("Sec-WebSocket-Key", Base64.getEncoder().encodeToString(key))
        .putAll(endpoint.getHeaders())
        .buildOrThrow()
        .forEach((name, value) -> request.append(name).append(": ").append(value).append("\r\n"));
    return request.append("\r\n").toString();
  }

  /** Reads single bytes, because the first frame may follow at once. */
  private static String readResponseHead(InputStream input) throws IOException {
    var head = new StringBuilder();
    while (head.indexOf("\r\n\r\n", head.length() - 4) < 0) {
      int nextByte = input.read();
      if (nextByte < 0) {
        throw new EOFException();
      }
      if (head.append((char) nextByte).length() > MAX_RESPONSE_HEAD_BYTES) {
        throw new ProtocolException(
            "The HTTP response head exceeds " + MAX_RESPONSE_HEAD_BYTES + " bytes");
      }
    }
    return head.toString();
  }

  /** The server's Welcome identifies it, so {@code Sec-WebSocket-Accept} adds nothing. */
  private static void checkResponse(String head) throws IOException {
    Matcher statusLine = STATUS_LINE.matcher(head);
    if (!statusLine.lookingAt()) {
      throw new ProtocolException("The response is not HTTP/1.1");
    }
    switch (statusLine.group(1)) {
      case "101" -> {}
      case "401", "403" ->
          throw new ProtocolException(
              "HTTP status " + statusLine.group(1) + "; a token with the worker role is required");
      default -> throw new ProtocolException("HTTP status " + statusLine.group(1));
    }
  }
}
