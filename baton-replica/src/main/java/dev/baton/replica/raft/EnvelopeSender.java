package dev.baton.replica.raft;

import dev.baton.raft.Envelope;
import dev.baton.raft.Message;
import dev.baton.transport.Lane;
import dev.baton.transport.PeerTransport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Divides an envelope among the transport's connections, so that votes, acknowledgements and
 * heartbeats never wait behind entries. Each part repeats the header, so whichever arrives first
 * shows that this server is alive. Confined to the Raft thread.
 */
public final class EnvelopeSender {
  public static final int SERVICE_ID = 0;

  private final PeerTransport transport;
  private final long heartbeatIntervalMillis;
  private final Map<String, Long> lastControlMillisByPeer = new HashMap<>();

  EnvelopeSender(PeerTransport transport, long heartbeatIntervalMillis) {
    this.transport = transport;
    this.heartbeatIntervalMillis = heartbeatIntervalMillis;
  }

  void sendEnvelope(Envelope envelope, long nowMillis) {
    var controlMessages = new ArrayList<Message>();
    var messagesByOrderingKey = new TreeMap<Integer, List<Message>>();
    for (Message message : envelope.messages()) {
      switch (message.body()) {
        // A probe that overtook the entries before it would make the leader send them again.
        case Message.Append _,
            Message.InstallSnapshot _,
            Message.ForwardedEntries _,
            Message.TimeoutNow _ ->
            messagesByOrderingKey
                .computeIfAbsent(
                    message.shard() % PeerTransport.ORDERING_KEY_COUNT, _ -> new ArrayList<>())
                .add(message);
        case Message.CopiedEntries _ ->
            sendPart(envelope, Lane.BULK, message.shard(), List.of(message));
        default -> controlMessages.add(message);
      }
    }
    Long lastControlMillis = lastControlMillisByPeer.get(envelope.recipientName());
    if (!controlMessages.isEmpty()
        || envelope.messages().isEmpty()
        || lastControlMillis == null
        || nowMillis - lastControlMillis >= heartbeatIntervalMillis) {
      lastControlMillisByPeer.put(envelope.recipientName(), nowMillis);
      sendPart(envelope, Lane.CONTROL, 0, controlMessages);
    }
    messagesByOrderingKey.forEach(
        (key, messages) -> sendPart(envelope, Lane.REPLICATION, key, messages));
  }

  /** Returns the servers to which the core sends heartbeats. A removal from it is permitted. */
  Set<String> getPeerNames() {
    return lastControlMillisByPeer.keySet();
  }

  private void sendPart(Envelope envelope, Lane lane, int orderingKey, List<Message> messages) {
    transport.sendMessage(
        envelope.recipientName(),
        lane,
        orderingKey,
        SERVICE_ID,
        EnvelopeCodec.encodeEnvelope(envelope, messages));
  }
}
