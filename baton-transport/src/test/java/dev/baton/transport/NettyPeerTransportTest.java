package dev.baton.transport;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Isolated("The concurrent cluster tests would share its heap and cores")
class NettyPeerTransportTest {
  private static final int ECHO_SERVICE_ID = 1;
  private static final int CUSTOM_SERVICE_ID = 2;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final ByteString PAYLOAD = ByteString.copyFromUtf8("payload");

  private final Map<String, NettyPeerTransport> transports = new HashMap<>();
  private final Table<String, String, LinkProxy> links = HashBasedTable.create();

  @AfterEach
  void closeCluster() throws IOException {
    transports.values().forEach(NettyPeerTransport::close);
    for (LinkProxy link : links.values()) {
      link.close();
    }
  }

  @Test
  void deliversRequestsWithOneOrderingKeyInOrder() throws IOException {
    startCluster("a", "b");

    assertOrderedDelivery();
  }

  @Test
  void carriesMessageOfEightyMebibytes() throws IOException {
    startCluster("a", "b");
    byte[] block = new byte[1 << 20];
    new Random(1).nextBytes(block);
    ByteString payload = ByteString.copyFrom(Collections.nCopies(80, ByteString.copyFrom(block)));

    ByteString reply = sendRequest(Lane.BULK, ECHO_SERVICE_ID, payload).join();

    assertThat(reply.equals(payload)).isTrue();
  }

  @Test
  void reportsHandlerFailureAsPossiblyDelivered() throws IOException {
    startCluster("a", "b");
    registerHandler((_, _) -> CompletableFuture.failedFuture(new PeerUnreachableException("c")));

    assertThatThrownBy(sendRequest(Lane.CONTROL, CUSTOM_SERVICE_ID, PAYLOAD)::join)
        .hasRootCauseExactlyInstanceOf(IOException.class)
        .hasMessageContaining("Request failed on node=b");
  }

  @Test
  void timesOutUnansweredRequest() throws IOException {
    startCluster("a", "b");
    registerHandler((_, _) -> new CompletableFuture<>());

    var future =
        transports
            .get("a")
            .sendRequest("b", Lane.CONTROL, 0, CUSTOM_SERVICE_ID, PAYLOAD, Duration.ofMillis(50));

    assertThatThrownBy(future::join).hasRootCauseInstanceOf(TimeoutException.class);
  }

  @Test
  void detectsSilenceAndReconnects() throws IOException {
    startCluster("a", "b");

    links.get("a", "b").blockRequests();

    assertThatThrownBy(sendRequest(Lane.FORWARDING, ECHO_SERVICE_ID, PAYLOAD)::join)
        .hasRootCauseExactlyInstanceOf(IOException.class)
        .hasMessageContaining("Lost the connection to node=b");
    assertUnreachable();

    links.get("a", "b").unblockTraffic();

    waitUntilReachable();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void reportsPauseOnlyWhileSilentPeersHostAcknowledgesPackets() throws IOException {
    startCluster("a", "b");
    NettyPeerTransport transport = transports.get("a");

    // The proxy's kernel acknowledges what the proxy no longer reads.
    links.get("a", "b").blockRequests();
    await().pollInterval(Duration.ofMillis(10)).until(() -> transport.isPaused("b"));

    links.get("a", "b").close();
    await().until(() -> !transport.isPaused("b"));
  }

  @Test
  void refusesRequestsBeyondQueueLimit() throws IOException {
    startCluster("a", "b");
    ByteString payload = ByteString.copyFrom(new byte[60 << 20]);
    links.get("a", "b").blockRequests();
    var _ = sendRequest(Lane.BULK, ECHO_SERVICE_ID, payload);

    assertThatThrownBy(sendRequest(Lane.BULK, ECHO_SERVICE_ID, PAYLOAD)::join)
        .hasRootCauseInstanceOf(PeerUnreachableException.class)
        .hasMessageContaining("queued bytes");
  }

  @Test
  void relaysInOrderWhileLinkIsCutOneWay() throws IOException {
    startCluster("a", "b", "c");

    links.get("a", "b").blockReplies();

    waitUntilReachable();
    assertOrderedDelivery();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversMessageWithoutReply(boolean isLinkCut) throws IOException {
    startCluster("a", "b", "c");
    var received = new CompletableFuture<List<Object>>();
    registerHandler(
        (senderName, message) -> {
          received.complete(List.of(senderName, message));
          return CompletableFuture.completedFuture(ByteString.EMPTY);
        });
    if (isLinkCut) {
      links.get("a", "b").blockRequests();
      waitUntilReachable();
    }

    transports.get("a").sendMessage("b", Lane.REPLICATION, 0, CUSTOM_SERVICE_ID, PAYLOAD);

    assertThat(received).succeedsWithin(TIMEOUT).isEqualTo(List.of("a", PAYLOAD));
  }

  @Test
  void returnsToDirectLinkAfterRelayFails() throws IOException {
    startCluster("a", "b", "c");
    links.get("a", "b").blockRequests();
    waitUntilReachable();

    links.get("a", "b").unblockTraffic();
    transports.get("c").close();

    waitUntilReachable();
  }

  @Test
  void reportsSilenceOfNodeThatNoRelayReaches() throws IOException {
    startCluster("a", "b", "c");

    links.column("b").values().forEach(LinkProxy::blockRequests);

    await()
        .atMost(TIMEOUT)
        .until(() -> transports.get("a").getSilenceDuration("b").toSeconds() >= 2);
    await().atMost(TIMEOUT).untilAsserted(this::assertUnreachable);
  }

  @Test
  void disconnectsFromRemovedPeerAndConnectsToAddedPeer() throws IOException {
    startCluster("a", "b");

    transports.get("a").setPeers(Map.of());
    assertUnreachable();

    transports.get("a").setPeers(Map.of("b", links.get("a", "b").getAddress()));
    waitUntilReachable();
  }

  private void assertUnreachable() {
    assertThatThrownBy(sendRequest(Lane.FORWARDING, ECHO_SERVICE_ID, PAYLOAD)::join)
        .hasRootCauseInstanceOf(PeerUnreachableException.class);
  }

  private void assertOrderedDelivery() {
    var received = new ConcurrentLinkedQueue<String>();
    registerHandler(
        (senderName, request) -> {
          received.add(senderName + request.toStringUtf8());
          return completedFuture(request);
        });
    List<String> payloads = IntStream.range(0, 1_000).mapToObj(Integer::toString).toList();

    var futures =
        payloads.stream()
            .map(ByteString::copyFromUtf8)
            .map(payload -> sendRequest(Lane.REPLICATION, CUSTOM_SERVICE_ID, payload))
            .toList();

    assertThat(futures.stream().map(future -> future.join().toStringUtf8())).isEqualTo(payloads);
    assertThat(List.copyOf(received)).isEqualTo(payloads.stream().map("a"::concat).toList());
  }

  private void registerHandler(PeerTransport.Handler handler) {
    transports.get("b").registerHandler(CUSTOM_SERVICE_ID, handler);
  }

  private CompletableFuture<ByteString> sendRequest(Lane lane, int serviceId, ByteString payload) {
    return transports.get("a").sendRequest("b", lane, 0, serviceId, payload, TIMEOUT);
  }

  private void waitUntilReachable() {
    for (Lane lane : Lane.values()) {
      await()
          .atMost(TIMEOUT)
          .pollDelay(Duration.ZERO)
          .ignoreExceptions()
          .until(() -> sendRequest(lane, ECHO_SERVICE_ID, PAYLOAD).join().equals(PAYLOAD));
    }
  }

  private void startCluster(String... nodeNames) throws IOException {
    var portReservations = new ArrayList<Socket>();
    var listenAddresses = new HashMap<String, InetSocketAddress>();
    for (String name : nodeNames) {
      // A bound socket that does not listen shares its port only with a bind to that same port.
      var socket = new Socket();
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      portReservations.add(socket);
      listenAddresses.put(name, (InetSocketAddress) socket.getLocalSocketAddress());
    }
    for (String name : nodeNames) {
      var addresses = new HashMap<>(listenAddresses);
      for (String targetName : nodeNames) {
        if (!targetName.equals(name)) {
          var link = new LinkProxy(listenAddresses.get(targetName));
          links.put(name, targetName, link);
          addresses.put(targetName, link.getAddress());
        }
      }
      var transport =
          new NettyPeerTransport(
              new TransportConfig(
                  "test", 4, name, addresses.get(name), null, new EmptyMembershipHolder()));
      transport.setPeers(addresses);
      transport.registerHandler(ECHO_SERVICE_ID, (_, request) -> completedFuture(request));
      transports.put(name, transport);
    }
    for (NettyPeerTransport transport : transports.values()) {
      transport.start();
    }
    for (Socket socket : portReservations) {
      socket.close();
    }
    waitUntilReachable();
  }
}
