package dev.baton.server.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.baton.protocol.NodeStatus;
import dev.baton.transport.Lane;
import dev.baton.transport.PeerTransport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class NodeStatusExchangeTest {
  @Test
  void ignoresStatusFromBeforeOutageOfReachableServer() {
    var nowNanos = new AtomicLong();
    var exchange = new NodeStatusExchange(new LoopbackTransport(), nowNanos::get);
    NodeStatus status = NodeStatus.newBuilder().setReady(true).build();
    exchange.publishStatus(List.of("a1"), status);
    nowNanos.addAndGet(SECONDS.toNanos(2));
    assertThat(exchange.getStatus("a1")).isEqualTo(status);

    nowNanos.addAndGet(SECONDS.toNanos(10));
    assertThat(exchange.getStatus("a1").getReady()).isFalse();

    exchange.publishStatus(List.of("a1"), status);
    assertThat(exchange.getStatus("a1")).isEqualTo(status);
  }

  @Test
  void ignoresStatusFromBeforeShortIsolation() {
    var transport = new LoopbackTransport();
    var exchange = new NodeStatusExchange(transport, () -> 0);
    exchange.publishStatus(List.of("a1"), NodeStatus.newBuilder().setReady(true).build());
    transport.silenceDuration = Duration.ofSeconds(3);
    assertThat(exchange.getStatus("a1").getReady()).isFalse();

    transport.silenceDuration = Duration.ZERO;

    assertThat(exchange.getStatus("a1").getReady()).isFalse();
  }

  private static final class LoopbackTransport implements PeerTransport {
    Duration silenceDuration = Duration.ZERO;
    private Handler handler;

    @Override
    public void registerHandler(int serviceId, Handler newHandler) {
      handler = newHandler;
    }

    @Override
    public CompletableFuture<ByteString> sendRequest(
        String nodeName,
        Lane lane,
        int orderingKey,
        int serviceId,
        ByteString request,
        Duration timeout) {
      return handler.handleRequest(nodeName, request);
    }

    @Override
    public Duration getSilenceDuration(String nodeName) {
      return silenceDuration;
    }
  }
}
