package dev.baton.server.cluster;

import static dev.baton.transport.PeerMessages.parseMessage;

import com.google.protobuf.ByteString;
import dev.baton.core.port.ReplicaSample;
import dev.baton.core.port.ServerSampleTable;
import dev.baton.protocol.Member;
import dev.baton.protocol.SampleReply;
import dev.baton.server.membership.Placement;
import dev.baton.server.routing.ServiceIds;
import dev.baton.transport.PeerTransport;
import dev.baton.transport.TrafficClass;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Keeps a {@link ServerSampleTable} current, and answers the requests of other servers. */
public final class ServerSampler {
  public static final Duration TICK_INTERVAL = Duration.ofMillis(50);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final ServerSampleTable table;
  private final Supplier<Placement> placement;
  private final PeerTransport transport;
  private final Set<String> pendingNames = ConcurrentHashMap.newKeySet();

  public ServerSampler(
      ServerSampleTable table, Supplier<Placement> placement, PeerTransport transport) {
    this.table = table;
    this.placement = placement;
    this.transport = transport;
    transport.registerHandler(
        ServiceIds.SAMPLE,
        (_, _) -> CompletableFuture.completedFuture(table.buildReply().toByteString()));
  }

  public void tick() {
    for (Member member : placement.get().listMembers()) {
      String name = member.getName();
      if (table.isSampleDue(name) && pendingNames.add(name)) {
        Consumer<SampleReply> receiver = table.startRequest(name);
        var _ =
            transport
                .sendRequest(
                    name, TrafficClass.CONTROL, 0, ServiceIds.SAMPLE, ByteString.EMPTY, TIMEOUT)
                .thenAccept(reply -> receiver.accept(parseMessage(SampleReply.parser(), reply)))
                .whenComplete((_, _) -> pendingNames.remove(name));
      }
    }
  }

  /** See {@link dev.baton.core.port.ReplicaSampler}. Safe for use by any thread. */
  public List<ReplicaSample> getSamples(int shard) {
    return table.getSamples(placement.get().getReplicaNames(shard));
  }
}
