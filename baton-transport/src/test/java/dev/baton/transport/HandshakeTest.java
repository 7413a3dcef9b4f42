package dev.baton.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.google.protobuf.ByteString;
import dev.baton.protocol.Membership;
import dev.baton.protocol.PeerHello;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class HandshakeTest {
  private static final InetSocketAddress ADDRESS =
      InetSocketAddress.createUnresolved("localhost", 0);
  private static final TransportConfig CONFIG =
      new TransportConfig("test", 4, "a", ADDRESS, null, new EmptyMembershipHolder());

  private final EmbeddedChannel channel =
      new EmbeddedChannel(new InboundConnection(CONFIG, Set.of("b"), new ServiceRegistry()));

  static Stream<Arguments> listMismatches() {
    return Stream.of(
        arguments(createHello().setClusterName("other"), "cluster_name=other, expected test"),
        arguments(createHello().setShardCount(8), "shard_count=8, expected 4"),
        arguments(createHello().setFormatVersion(99), "format_version=99, expected 5"),
        arguments(
            createHello().setFormatVersion(3),
            "format_version=3, expected 5; these two releases cannot run in one cluster"),
        arguments(createHello().setTargetName("b"), "target node=b, expected a"),
        arguments(createHello().setSenderName("x"), "sender node=x"));
  }

  @ParameterizedTest
  @MethodSource("listMismatches")
  void refusesMismatch(PeerHello.Builder hello, String expectedCause) {
    writeFrame(Frame.createConnectionFrame(Frame.HELLO, hello.build().toByteString()));

    Frame reply = FrameDecoderTest.decodeFirstFrame(channel.readOutbound());
    assertThat(reply.type()).isEqualTo(Frame.ERROR);
    assertThat(reply.payload().toStringUtf8()).contains(expectedCause);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void closesConnectionOnRequestBeforeHello() {
    writeFrame(new Frame(Frame.REQUEST, 1, 1, ByteString.EMPTY));

    assertThat(channel.outboundMessages()).isEmpty();
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void refusesServerOfAnotherClusterWithTheSameName() {
    var holder =
        new MembershipHolder() {
          @Override
          public Membership getMembership() {
            return Membership.newBuilder().setClusterId(1).build();
          }

          @Override
          public void offerMembership(Membership membership) {}
        };
    var config = new TransportConfig("test", 4, "a", ADDRESS, null, holder);
    PeerHello.Builder hello = createHello();
    assertThat(Handshake.findMismatch(config, Set.of("b"), hello.build())).isNull();

    hello.getMembershipBuilder().setClusterId(2);

    assertThat(Handshake.findMismatch(config, Set.of("b"), hello.build()))
        .isEqualTo("cluster_id=0000000000000002, expected 0000000000000001");
  }

  @Test
  void addsRemedyToRefusalByRelease010() {
    assertThat(Handshake.describeRefusal("format_version=4, expected 3"))
        .startsWith("it refused this server's format_version=4, expected 3; these two releases")
        .endsWith("CHANGELOG.md");
  }

  @Test
  void addsNoRemedyToOtherRefusals() {
    String formatMismatch =
        Handshake.findMismatch(CONFIG, Set.of("b"), createHello().setFormatVersion(3).build());

    assertThat(List.of(formatMismatch, "shard_count=8, expected 4"))
        .allSatisfy(
            mismatch ->
                assertThat(Handshake.describeRefusal(mismatch))
                    .isEqualTo("it refused this server's " + mismatch));
  }

  private static PeerHello.Builder createHello() {
    return Handshake.createHello(CONFIG, "a").toBuilder().setSenderName("b");
  }

  private void writeFrame(Frame frame) {
    channel.writeInbound(frame);
  }
}
