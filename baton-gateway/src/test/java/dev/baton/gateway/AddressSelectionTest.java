package dev.baton.gateway;

import static dev.baton.gateway.GatewayFixture.VALID_PERMIT;
import static dev.baton.gateway.GatewayFixture.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.gateway.config.ProviderConfig;
import dev.baton.gateway.http.ConfirmedUploads;
import dev.baton.gateway.http.Endpoint;
import dev.baton.gateway.http.ExchangeResult;
import dev.baton.gateway.http.HttpSender;
import dev.baton.gateway.limit.ReplyMemory;
import dev.baton.gateway.spi.OutboundRequest;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The provider's host name has two loopback addresses, each with a server on the same port. */
class AddressSelectionTest {
  private static final InetAddress PROVIDER_ADDRESS = InetAddress.ofLiteral("127.0.0.1");
  private static final InetAddress OTHER_ADDRESS = InetAddress.ofLiteral("127.0.0.2");

  @AutoClose final StubProvider provider = new StubProvider();
  private final EventLoopGroup eventLoops =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final AtomicInteger lookupCount = new AtomicInteger();
  private volatile List<InetAddress> addresses = List.of(OTHER_ADDRESS, PROVIDER_ADDRESS);

  private volatile boolean threadLimitReached;

  @AfterEach
  void stopEventLoops() {
    var _ = eventLoops.shutdownGracefully(0, 5, SECONDS).awaitUninterruptibly();
  }

  @ParameterizedTest
  @ValueSource(strings = {"close", "invalid", "stall"})
  void connectsToSecondAddressAfterFailedHandshake(String failure) throws IOException {
    var connectionCount = new AtomicInteger();
    try (var _ =
        startOtherServer(
            socket -> {
              connectionCount.incrementAndGet();
              if (failure.equals("invalid")) {
                socket.getOutputStream().write("HTTP/1.1 400 Bad Request\r\n\r\n".getBytes(UTF_8));
              }
              if (!failure.equals("close")) {
                socket.getInputStream().transferTo(OutputStream.nullOutputStream());
              }
            })) {
      HttpSender sender = createSender("2");

      assertThat(startRequest(sender, "/holds").join()).isInstanceOf(ExchangeResult.Replied.class);
      assertThat(connectionCount).hasValue(1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.1", "2"})
  void movesBusyConnectionToNewAddressWithoutLosingCalls(String httpVersion) throws IOException {
    try (var _ = startOtherServer(this::forwardToProvider)) {
      addresses = List.of(OTHER_ADDRESS);
      HttpSender sender = createSender(httpVersion);
      provider.setHandler(_ -> {});
      var slow = startRequest(sender, "/slow");
      waitUntil(() -> provider.arrivals.size() == 1);
      provider.setHandler(arrival -> arrival.sendReply(200, "{}"));
      assertThat(isRequestForwarded(sender)).isTrue();

      addresses = List.of(PROVIDER_ADDRESS);

      waitUntil(() -> !isRequestForwarded(sender));
      provider.arrivals.getFirst().sendReply(200, "{}");
      assertThat(slow.join()).isInstanceOf(ExchangeResult.Replied.class);
      assertThat(isRequestForwarded(sender)).isFalse();
    }
  }

  @Test
  void keepsConnectionWhileResolverFails() {
    addresses = List.of(PROVIDER_ADDRESS);
    HttpSender sender = createSender("2");
    assertThat(isRequestForwarded(sender)).isFalse();

    addresses = List.of();
    lookupCount.set(0);
    waitUntil(() -> !isRequestForwarded(sender) && lookupCount.get() >= 2);

    assertThat(provider.countConnections()).isOne();
  }

  @Test
  void sendsAgainAfterResolverThreadCouldNotBeCreated() {
    addresses = List.of(PROVIDER_ADDRESS);
    HttpSender sender = createSender("1.1");
    threadLimitReached = true;
    assertThat(startRequest(sender, "/holds").join())
        .isEqualTo(new ExchangeResult.NotSent("connect_failed"));

    threadLimitReached = false;
    waitUntil(sender::isReachable);

    assertThat(startRequest(sender, "/holds").join()).isInstanceOf(ExchangeResult.Replied.class);
  }

  private ScriptedSocketServer startOtherServer(ScriptedSocketServer.Script script)
      throws IOException {
    return new ScriptedSocketServer(new ServerSocket(provider.getPort(), 0, OTHER_ADDRESS), script);
  }

  /** Connects from the other address, by which the provider can identify forwarded requests. */
  private void forwardToProvider(Socket client) throws IOException {
    try (var upstream = new Socket(PROVIDER_ADDRESS, provider.getPort(), OTHER_ADDRESS, 0)) {
      ScriptedSocketServer.runScript(
          upstream, _ -> client.getInputStream().transferTo(upstream.getOutputStream()));
      upstream.getInputStream().transferTo(client.getOutputStream());
    }
  }

  private boolean isRequestForwarded(HttpSender sender) {
    assertThat(startRequest(sender, "/holds").join()).isInstanceOf(ExchangeResult.Replied.class);
    String source = provider.arrivals.getLast().request().remoteAddress().hostAddress();
    return source.equals(OTHER_ADDRESS.getHostAddress());
  }

  private HttpSender createSender(String httpVersion) {
    ProviderConfig config =
        GatewayFixture.parseConfig(
            "{base_url: 'http://provider.test:%d', connect_timeout: 8s, idle_timeout: 60s}"
                .formatted(provider.getPort()));
    return new HttpSender(
        eventLoops.next(),
        Endpoint.createEndpoint(
            config.baseUrl(), httpVersion, config, this::resolveHost, new ConfirmedUploads()));
  }

  private CompletableFuture<List<InetAddress>> resolveHost(String host) {
    lookupCount.incrementAndGet();
    if (threadLimitReached) {
      throw new OutOfMemoryError("unable to create native thread");
    }
    List<InetAddress> current = addresses;
    return current.isEmpty()
        ? CompletableFuture.failedFuture(new UnknownHostException(host))
        : CompletableFuture.completedFuture(current);
  }

  private static CompletableFuture<ExchangeResult> startRequest(HttpSender sender, String path) {
    var result = new CompletableFuture<ExchangeResult>();
    sender.sendRequest(
        new OutboundRequest("GET", path, Map.of(), ByteString.EMPTY),
        VALID_PERMIT,
        new ReplyMemory(1 << 20).createQuota(/* isEffect= */ true),
        result::complete);
    return result.orTimeout(30, SECONDS);
  }
}
