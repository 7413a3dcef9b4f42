package dev.baton.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import dev.baton.core.port.PeerSampler;
import dev.baton.protocol.FormatVersions;
import dev.baton.server.config.NodeConfig;
import dev.baton.server.membership.InitialMembership;
import dev.baton.server.membership.Placement;
import dev.baton.transport.Lane;
import dev.baton.transport.PeerTransport;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PeerSampleExchangeTest {
  private static final List<NodeConfig> NODES =
      List.of(
          new NodeConfig("a1", "a", HostAndPort.fromParts("a1", 7100)),
          new NodeConfig("b1", "b", HostAndPort.fromParts("b1", 7100)),
          new NodeConfig("c1", "c", HostAndPort.fromParts("c1", 7100)));

  private final Map<String, CompletableFuture<ByteString>> replies = new HashMap<>();
  private final ManualTransport transport = new ManualTransport();
  private long nowNanos;
  private final PeerSampleExchange exchange =
      new PeerSampleExchange(
          NODES.getFirst(),
          () -> new Placement(InitialMembership.createProposal(NODES, 1)),
          transport,
          () -> nowNanos,
          () -> Instant.ofEpochMilli(5_000));
  private final PeerSampler sampler = exchange.createSampler(0);

  @Test
  void reportsNewFormatOnlyWhileEveryMemberAnswers() {
    exchange.tick();
    answerRequest("b1");
    replies.remove("c1").completeExceptionally(new IOException("No handler"));
    exchange.tick();
    assertThat(sampler.getCommonEntryFormat()).isEqualTo(FormatVersions.OLDEST_LOG_ENTRY);

    answerRequest("c1");
    exchange.tick();
    assertThat(sampler.getCommonEntryFormat()).isEqualTo(FormatVersions.LOG_ENTRY);

    nowNanos += Duration.ofSeconds(5).toNanos();
    exchange.tick();
    assertThat(sampler.getCommonEntryFormat()).isEqualTo(FormatVersions.OLDEST_LOG_ENTRY);
    assertThat(sampler.getClockSamples()).isEmpty();
  }

  @Test
  void boundsPeerClockByTheRoundTrip() {
    exchange.tick();
    nowNanos += Duration.ofMillis(60).toNanos();
    answerRequest("b1");
    nowNanos += Duration.ofMillis(100).toNanos();

    assertThat(sampler.getClockSamples())
        .containsExactly(new PeerSampler.ClockSample("b", 5_100, 5_162));
  }

  private void answerRequest(String nodeName) {
    replies
        .remove(nodeName)
        .complete(transport.handler.handleRequest("a1", ByteString.EMPTY).join());
  }

  private final class ManualTransport implements PeerTransport {
    private PeerTransport.Handler handler;

    @Override
    public void registerHandler(int serviceId, PeerTransport.Handler newHandler) {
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
      return replies.computeIfAbsent(nodeName, _ -> new CompletableFuture<>());
    }

    @Override
    public Duration getSilenceDuration(String nodeName) {
      return Duration.ZERO;
    }
  }
}
