package dev.baton.raft;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Everything that one server sends to another in one step. Without messages, it is a heartbeat.
 *
 * @param incarnation identifies the sender's process
 * @param sequence increases within an incarnation
 * @param echoedSequence the latest sequence that the sender has received from the recipient
 * @param claims null if the recipient has confirmed the current version
 * @param echoedClaimsVersion the version of the recipient's claims that the sender holds
 */
public record Envelope(
    String senderName,
    String recipientName,
    long incarnation,
    long sequence,
    long echoedSequence,
    @Nullable Claims claims,
    long echoedClaimsVersion,
    List<Message> messages) {
  /** The shards in which a server is the leader or a candidate. */
  public record Claims(long version, Map<Integer, Long> termByShard) {}
}
