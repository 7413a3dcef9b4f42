package dev.baton.replica.raft;

import dev.baton.raft.Entry;
import dev.baton.raft.Envelope;
import dev.baton.raft.Message;
import dev.baton.storage.log.EntryPayload;
import dev.baton.transport.Lane;
import dev.baton.transport.PeerTransport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Divides an envelope among the transport's connections, so that votes and heartbeats never wait
 * behind entries. Acknowledgements and reads share a frame with ordinary entries if one is leaving
 * anyway. Each part repeats the header, so whichever arrives first shows that this server is alive.
 * Confined to the Raft thread.
 */
public final class EnvelopeSender {
  public static final int SERVICE_ID = 0;

  private static final class Link {
    final PeerStreams streams;
    long nextControlMillis;

    Link(long nowMillis) {
      streams = new PeerStreams(nowMillis);
      nextControlMillis = nowMillis;
    }
  }

  private final PeerTransport transport;
  private final long heartbeatIntervalMillis;
  private final Map<String, Link> linksByPeer = new HashMap<>();

  EnvelopeSender(PeerTransport transport, long heartbeatIntervalMillis) {
    this.transport = transport;
    this.heartbeatIntervalMillis = heartbeatIntervalMillis;
  }

  void sendEnvelope(Envelope envelope, long nowMillis) {
    Link link = linksByPeer.computeIfAbsent(envelope.recipientName(), _ -> new Link(nowMillis));
    var controlMessages = new ArrayList<Message>();
    var responses = new ArrayList<Message>();
    var messagesByShard = new LinkedHashMap<Integer, List<Message>>();
    for (Message message : envelope.messages()) {
if (message.body() instanceof Message.Append traced) for (Entry e : traced.entries()) dev.baton.protocol.StageTrace.entry("s" + envelope.recipientName().charAt(0), message.shard(), e.index(), System.nanoTime());
      switch (message.body()) {
        // A probe that overtook the entries before it would make the leader send them again.
        case Message.Append _,
            Message.InstallSnapshot _,
            Message.ForwardedEntries _,
            Message.TimeoutNow _ ->
            messagesByShard.computeIfAbsent(message.shard(), _ -> new ArrayList<>(1)).add(message);
        case Message.CopiedEntries _ ->
            sendPart(envelope, Lane.BULK, message.shard(), List.of(message));
        case Message.AppendResponse _, Message.ReadRequest _, Message.ReadResponse _ ->
            responses.add(message);
        default -> controlMessages.add(message);
      }
    }
    var messagesByKey = new LinkedHashMap<Integer, List<Message>>();
    messagesByShard.forEach(
        (shard, messages) ->
            messagesByKey
                .computeIfAbsent(
                    link.streams.selectKey(shard, getPayloadBytes(messages), nowMillis),
                    _ -> new ArrayList<>())
                .addAll(messages));
    List<Message> sharedPart = messagesByKey.get(0);
    boolean isControlDue =
        !controlMessages.isEmpty()
            || envelope.messages().isEmpty()
            || nowMillis >= link.nextControlMillis;
    if (isControlDue || (sharedPart == null && !responses.isEmpty())) {
      link.nextControlMillis = nowMillis + heartbeatIntervalMillis;
      controlMessages.addAll(responses);
      sendPart(envelope, Lane.CONTROL, 0, controlMessages);
    } else if (sharedPart != null) {
      sharedPart.addAll(responses);
    }
    messagesByKey.forEach((key, messages) -> sendPart(envelope, Lane.REPLICATION, key, messages));
  }

  private static long getPayloadBytes(List<Message> messages) {
    long sizeBytes = 0;
    for (Message message : messages) {
      if (message.body() instanceof Message.Append append) {
        for (Entry entry : append.entries()) {
          sizeBytes +=
              entry.payload() instanceof EntryPayload payload ? payload.getBytes().size() : 0;
        }
      }
    }
    return sizeBytes;
  }

  /** Returns the servers to which the core sends heartbeats. A removal from it is permitted. */
  Set<String> getPeerNames() {
    return linksByPeer.keySet();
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
