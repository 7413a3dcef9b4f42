package dev.baton.server.cluster;

<<<<<<< HEAD
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Passes an operator's acceptance of lost writes to the replicas that wait for it. */
@FunctionalInterface
public interface LossAcceptor {
  /** Completes with the shards of the reachable replicas that waited. */
  CompletableFuture<List<Integer>> acceptDataLoss();
||||||| 866e7f8
=======
import com.google.protobuf.ByteString;
import dev.baton.replica.ReplicaHost;
import dev.baton.server.routing.ServiceIds;
import dev.baton.transport.PeerTransport;
import dev.baton.transport.TrafficClass;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Passes an operator's acceptance of a data loss to the replicas that wait for it. */
@FunctionalInterface
public interface LossAcceptor {
  CompletableFuture<?> acceptLoss(String nodeName);

  /** Registers the receiving side on {@code transport}, and returns the sending side. */
  static LossAcceptor connect(PeerTransport transport, ReplicaHost replicaHost) {
    transport.registerHandler(
        ServiceIds.ACCEPT_LOSS,
        (_, _) -> {
          replicaHost.acceptLoss();
          return CompletableFuture.completedFuture(ByteString.EMPTY);
        });
    return nodeName ->
        transport.sendRequest(
            nodeName,
            TrafficClass.CONTROL,
            0,
            ServiceIds.ACCEPT_LOSS,
            ByteString.EMPTY,
            Duration.ofSeconds(2));
  }
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
}
