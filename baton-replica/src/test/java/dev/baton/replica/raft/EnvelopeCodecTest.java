package dev.baton.replica.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.baton.raft.Assignment;
import dev.baton.raft.Configuration;
import dev.baton.raft.Entry;
import dev.baton.raft.Envelope;
import dev.baton.raft.Lineage;
import dev.baton.raft.LineagePosition;
import dev.baton.raft.LogPosition;
import dev.baton.raft.LossTerms;
import dev.baton.raft.Message;
import dev.baton.raft.Snapshot;
import dev.baton.replica.format.RaftGenerations;
import dev.baton.storage.log.EntryPayload;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class EnvelopeCodecTest {
  private static final LogPosition POSITION = new LogPosition(3, 40);
  private static final LogPosition HINT = new LogPosition(2, 30);
  private static final LossTerms LOSS_TERMS = new LossTerms(1, 2, 3, 4);
  private static final Lineage LINEAGE =
      new Lineage(List.of(new Lineage.Branch(-4, 7_000, 31, List.of(HINT))), LOSS_TERMS);
  private static final LineagePosition COMMITTED =
      new LineagePosition(LINEAGE, new LogPosition(3, 35));
  private static final Configuration VOTERS =
      new Configuration(List.of("a", "b"), List.of("c"), List.of("d"), LINEAGE);
  private static final Assignment ASSIGNMENT = new Assignment(List.of("e", "f"), HINT, LINEAGE);
  private static final Snapshot SNAPSHOT = new Snapshot(POSITION, VOTERS, 39);

  @Test
  void preservesEveryFieldOfEveryMessageType() {
    List<Message.Body> bodies =
        List.of(
            new Message.Append(POSITION, createEntries("first"), 5, 6, 7),
            new Message.InstallSnapshot(SNAPSHOT),
            new Message.AppendResponse(5, 6, 7, true),
            new Message.AppendRejection(-1, HINT),
            new Message.Suspicion(POSITION, true, false, -2),
            new Message.Suspicion(POSITION, false, true, 2),
            new Message.ForwardedEntries(POSITION, createEntries("second"), 5),
            new Message.VoteRequest(5, POSITION),
            new Message.VoteResponse(5, true, POSITION, LOSS_TERMS),
            new Message.TimeoutNow(9),
            new Message.ReadRequest(5),
            new Message.ReadResponse(5, 6),
            new Message.LineageQuery(5),
            new Message.LineageAnswer(5),
            new Message.LossNotice(new LossTerms(1, 2, 3, 4)),
            new Message.PositionQuery(5),
            new Message.PositionAnswer(
                5,
                POSITION,
                VOTERS,
                List.of(new Entry(3, 9, VOTERS)),
                ASSIGNMENT,
                true,
                false,
                LOSS_TERMS),
            new Message.PositionAnswer(
                5, POSITION, VOTERS, List.of(), ASSIGNMENT, false, true, LOSS_TERMS),
            new Message.CopyRequest(5, new LineagePosition(LINEAGE, POSITION), HINT),
            new Message.CopiedEntries(5, POSITION, createEntries("third")),
            new Message.CopiedSnapshot(5, SNAPSHOT),
            new Message.CopyRefusal(5));
    List<Message> messages =
        bodies.stream().map(body -> new Message(8, 9, COMMITTED, body)).toList();
    var envelope =
        new Envelope("a", "b", 1, 2, 3, new Envelope.Claims(4, Map.of(8, 9L)), 5, messages);
    RaftGenerations generations = RaftGenerations.newBuilder().setSender(6).setRecipient(7).build();

    assertThat(
            EnvelopeCodec.decodeEnvelope(
                "a", "b", EnvelopeCodec.encodeEnvelope(envelope, messages, generations)))
        .usingRecursiveComparison()
        .withEqualsForType(
            (first, second) -> first.getBytes().equals(second.getBytes()), EntryPayload.class)
        .withEqualsForType(RaftGenerations::equals, RaftGenerations.class)
        .isEqualTo(new EnvelopeCodec.DecodedEnvelope(envelope, generations));
    assertThat(bodies.stream().<Class<?>>map(Object::getClass).distinct())
        .as("all records that implement Body")
        .hasSize(
            Message.Body.class.getPermittedSubclasses().length
                - 1
                + Message.RejoinBody.class.getPermittedSubclasses().length);
  }

  @Test
  void refusesEveryTruncatedEnvelope() {
    var message =
        new Message(
            0, 1, COMMITTED, new Message.Append(POSITION, createEntries("payload"), 0, 0, 0));
    ByteString bytes =
        EnvelopeCodec.encodeEnvelope(
            new Envelope("a", "b", 1, 2, 3, null, 4, List.of()),
            List.of(message),
            RaftGenerations.getDefaultInstance());

    for (int size = 0; size < bytes.size(); size++) {
      ByteString prefix = bytes.substring(0, size);
      assertThatThrownBy(() -> EnvelopeCodec.decodeEnvelope("a", "b", prefix))
          .isInstanceOf(RuntimeException.class);
    }
  }

  private static List<Entry> createEntries(String payload) {
    return List.of(
        new Entry(3, 41, VOTERS),
        new Entry(4, 42, new EntryPayload(ByteString.copyFromUtf8(payload))));
  }
}
