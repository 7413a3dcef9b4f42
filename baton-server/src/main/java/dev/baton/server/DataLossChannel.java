package dev.baton.server;

import com.google.protobuf.ByteString;
import dev.baton.protocol.Member;
import dev.baton.replica.Journal;
import dev.baton.server.cluster.LossAcceptor;
import dev.baton.server.membership.LocalMembership;
import dev.baton.server.routing.ServiceIds;
import dev.baton.transport.Lane;
import dev.baton.transport.PeerTransport;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Calls {@link Journal#acceptDataLoss} on every member, because a waiting shard has no leader. */
final class DataLossChannel implements LossAcceptor {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final PeerTransport transport;
  private final LocalMembership membership;

  DataLossChannel(PeerTransport transport, LocalMembership membership, Journal journal) {
    this.transport = transport;
    this.membership = membership;
    transport.registerHandler(
        ServiceIds.DATA_LOSS,
        (_, _) -> {
          var shards = new BitSet();
          journal.acceptDataLoss().forEach(shards::set);
          return CompletableFuture.completedFuture(ByteString.copyFrom(shards.toByteArray()));
        });
  }

  @Override
  public CompletableFuture<List<Integer>> acceptDataLoss() {
    CompletableFuture<IntStream> shards = CompletableFuture.completedFuture(IntStream.empty());
    for (Member member : membership.getPlacement().listMembers()) {
      shards = shards.thenCombine(sendAcceptance(member.getName()), IntStream::concat);
    }
    return shards.thenApply(stream -> stream.distinct().sorted().boxed().toList());
  }

  private CompletableFuture<IntStream> sendAcceptance(String nodeName) {
    return transport
        .sendRequest(nodeName, Lane.CONTROL, 0, ServiceIds.DATA_LOSS, ByteString.EMPTY, TIMEOUT)
        .thenApply(reply -> BitSet.valueOf(reply.toByteArray()).stream())
        .exceptionally(_ -> IntStream.empty());
  }
}
