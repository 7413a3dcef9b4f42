package dev.baton.transport;

import static dev.baton.transport.PeerMessages.parseMessage;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import dev.baton.protocol.RelayReply;
import dev.baton.protocol.RelayRequest;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Carries a request through a third server. The second hop always uses a direct connection, so a
 * request cannot loop. Both hops use the request's lane and ordering key, which preserves order.
 */
final class RelayService {
  /** Answers with an empty reply. */
  static final int PROBE_SERVICE_ID = 128;

  private static final int FORWARD_SERVICE_ID = 129;
  private static final int DELIVER_SERVICE_ID = 130;

  private RelayService() {}

  static void registerHandlers(ServiceRegistry services, Map<String, Peer> peers) {
    services.registerHandler(
        PROBE_SERVICE_ID, (_, _) -> CompletableFuture.completedFuture(ByteString.EMPTY));
    services.registerHandler(
        FORWARD_SERVICE_ID,
        (_, payload) ->
            forwardRequest(peers, parseMessage(RelayRequest.parser(), payload))
                .thenApply(RelayReply::toByteString));
    services.registerHandler(
        DELIVER_SERVICE_ID,
        (_, payload) -> {
          RelayRequest request = parseMessage(RelayRequest.parser(), payload);
          return services.dispatchRequest(
              request.getSenderName(), request.getServiceId(), request.getPayload());
        });
  }

  /** Sends {@code request} through {@code relay}, and returns the target's reply. */
  static CompletableFuture<ByteString> sendRequest(Peer relay, RelayRequest request) {
    return sendHop(relay, FORWARD_SERVICE_ID, request)
        .thenApply(
            payload -> {
              RelayReply reply = parseMessage(RelayReply.parser(), payload);
              if (!reply.hasPayload()) {
                throw new CompletionException(
                    new PeerUnreachableException(request.getTargetName()));
              }
              return reply.getPayload();
            });
  }

  private static CompletableFuture<RelayReply> forwardRequest(
      Map<String, Peer> peers, RelayRequest request) {
    var notSent = CompletableFuture.completedFuture(RelayReply.getDefaultInstance());
    Peer target = peers.get(request.getTargetName());
    if (target == null) {
      return notSent;
    }
    return sendHop(target, DELIVER_SERVICE_ID, request)
        .thenApply(reply -> RelayReply.newBuilder().setPayload(reply).build())
        .exceptionallyCompose(
            error ->
                Throwables.getRootCause(error) instanceof PeerUnreachableException
                    ? notSent
                    : CompletableFuture.failedFuture(error));
  }

  private static CompletableFuture<ByteString> sendHop(
      Peer peer, int serviceId, RelayRequest request) {
    return peer.getConnection(Lane.valueOf(request.getLane()), request.getOrderingKey())
        .sendRequest(
            serviceId, request.toByteString(), Duration.ofMillis(request.getTimeoutMillis()));
  }
}
