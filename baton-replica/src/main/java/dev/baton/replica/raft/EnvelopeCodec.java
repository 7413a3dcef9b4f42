package dev.baton.replica.raft;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.baton.raft.Assignment;
import dev.baton.raft.Configuration;
import dev.baton.raft.Entry;
import dev.baton.raft.Envelope;
import dev.baton.raft.LineagePosition;
import dev.baton.raft.LogPosition;
import dev.baton.raft.LossTerms;
import dev.baton.raft.Message;
import dev.baton.raft.Payload;
import dev.baton.raft.Snapshot;
import dev.baton.replica.format.RaftClaims;
import dev.baton.replica.format.RaftEntry;
import dev.baton.replica.format.RaftEnvelope;
import dev.baton.replica.format.RaftGenerations;
import dev.baton.replica.format.RaftLossTerms;
import dev.baton.replica.format.RaftMessage;
import dev.baton.replica.format.RaftPosition;
import dev.baton.storage.log.EntryPayload;
import dev.baton.storage.log.LogRecords;
import dev.baton.transport.PeerMessages;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Converts envelopes to and from the form of raft.proto. */
public final class EnvelopeCodec {
  private EnvelopeCodec() {}

  /** An envelope, and the marker generations that its sender knows. */
  public record DecodedEnvelope(Envelope envelope, RaftGenerations generations) {}

  /** Encodes the header of {@code envelope} with {@code messages}. The result shares payloads. */
  public static ByteString encodeEnvelope(
      Envelope envelope, List<Message> messages, RaftGenerations generations) {
    RaftEnvelope.Builder header =
        RaftEnvelope.newBuilder()
            .setGenerations(generations)
            .setIncarnation(envelope.incarnation())
            .setSequence(envelope.sequence())
            .setEchoedSequence(envelope.echoedSequence())
            .setEchoedClaimsVersion(envelope.echoedClaimsVersion());
    Envelope.Claims claims = envelope.claims();
    if (claims != null) {
      header.setClaims(
          RaftClaims.newBuilder()
              .setVersion(claims.version())
              .putAllTermByShard(claims.termByShard()));
    }
    var parts = new ArrayList<ByteString>();
    for (Message message : messages) {
      header.addMessages(
          encodeBody(message.body(), parts)
              .setShard(message.shard())
              .setTerm(message.term())
              .setCommittedTerm(message.committed().position().term())
              .setCommittedIndex(message.committed().position().index())
              .setLineage(
                  LineageCodec.encodeLineage(message.shard(), message.committed().lineage())));
    }
    ByteString headerBytes = header.build().toByteString();
    parts.addFirst(headerBytes);
    parts.addFirst(UnsafeByteOperations.unsafeWrap(Ints.toByteArray(headerBytes.size())));
    return ByteString.copyFrom(parts);
  }

  /** Throws a {@link RuntimeException} if {@code bytes} is malformed. */
  public static DecodedEnvelope decodeEnvelope(
      String senderName, String recipientName, ByteString bytes) {
    int headerBytes = Ints.fromByteArray(bytes.substring(0, Integer.BYTES).toByteArray());
    RaftEnvelope header =
        PeerMessages.parseMessage(
            RaftEnvelope.parser(), bytes.substring(Integer.BYTES, Integer.BYTES + headerBytes));
    ByteBuffer payloads = bytes.substring(Integer.BYTES + headerBytes).asReadOnlyByteBuffer();
    var messages = new ArrayList<Message>(header.getMessagesCount());
    for (RaftMessage message : header.getMessagesList()) {
      messages.add(
          new Message(
              message.getShard(),
              message.getTerm(),
              new LineagePosition(
                  LineageCodec.decodeLineage(message.getShard(), message.getLineage()),
                  new LogPosition(message.getCommittedTerm(), message.getCommittedIndex())),
              decodeBody(message, payloads)));
    }
    RaftClaims claims = header.getClaims();
    var envelope =
        new Envelope(
            senderName,
            recipientName,
            header.getIncarnation(),
            header.getSequence(),
            header.getEchoedSequence(),
            header.hasClaims()
                ? new Envelope.Claims(claims.getVersion(), claims.getTermByShardMap())
                : null,
            header.getEchoedClaimsVersion(),
            messages);
    return new DecodedEnvelope(envelope, header.getGenerations());
  }

  private static RaftMessage.Builder encodeBody(Message.Body body, List<ByteString> payloads) {
    RaftMessage.Builder message = RaftMessage.newBuilder();
    return switch (body) {
      case Message.Append append ->
          message
              .setType(RaftMessage.Type.APPEND)
              .setPosition(encodePosition(append.previous()))
              .addAllEntries(encodeEntries(append.entries(), payloads))
              .setCommitIndex(append.commitIndex())
              .setGeneration(append.generation())
              .setReadRound(append.readRound());
      case Message.InstallSnapshot(Snapshot snapshot) ->
          message
              .setType(RaftMessage.Type.INSTALL_SNAPSHOT)
              .setSnapshot(LogRecords.encodeSnapshot(snapshot));
      case Message.AppendResponse response ->
          message
              .setType(RaftMessage.Type.APPEND_RESPONSE)
              .setSyncedIndex(response.syncedIndex())
              .setCommitIndex(response.commitIndex())
              .setReadRound(response.readRound())
              .setHasState(response.hasState());
      case Message.AppendRejection(long generation, LogPosition hint) ->
          message
              .setType(RaftMessage.Type.APPEND_REJECTION)
              .setGeneration(generation)
              .setHint(encodePosition(hint));
      case Message.Suspicion suspicion ->
          message
              .setType(RaftMessage.Type.SUSPICION)
              .setPosition(encodePosition(suspicion.lastPosition()))
              .setVoter(suspicion.isVoter())
              .setHasState(suspicion.hasState())
              .setPriority(suspicion.priority());
      case Message.ForwardedEntries forwarded ->
          message
              .setType(RaftMessage.Type.FORWARDED_ENTRIES)
              .setPosition(encodePosition(forwarded.previous()))
              .addAllEntries(encodeEntries(forwarded.entries(), payloads))
              .setAgeMillis(forwarded.ageMillis());
      case Message.VoteRequest(long id, LogPosition lastPosition) ->
          message
              .setType(RaftMessage.Type.VOTE_REQUEST)
              .setId(id)
              .setPosition(encodePosition(lastPosition));
      case Message.VoteResponse(
              long id,
              boolean isGranted,
              LogPosition lastPosition,
              LossTerms lossTerms) ->
          message
              .setType(RaftMessage.Type.VOTE_RESPONSE)
              .setId(id)
              .setGranted(isGranted)
              .setLossTerms(encodeLossTerms(lossTerms))
              .setPosition(encodePosition(lastPosition));
      case Message.LossNotice(LossTerms lossTerms) ->
          message.setType(RaftMessage.Type.LOSS_NOTICE).setLossTerms(encodeLossTerms(lossTerms));
      case Message.TimeoutNow(long lastIndex) ->
          message.setType(RaftMessage.Type.TIMEOUT_NOW).setId(lastIndex);
      case Message.ReadRequest(long id) -> message.setType(RaftMessage.Type.READ_REQUEST).setId(id);
      case Message.ReadResponse(long id, long readIndex) ->
          message.setType(RaftMessage.Type.READ_RESPONSE).setId(id).setReadIndex(readIndex);
      case Message.LineageQuery(long nonce) ->
          message.setType(RaftMessage.Type.LINEAGE_QUERY).setId(nonce);
      case Message.LineageAnswer(long nonce) ->
          message.setType(RaftMessage.Type.LINEAGE_ANSWER).setId(nonce);
      case Message.PositionQuery(long nonce) ->
          message.setType(RaftMessage.Type.POSITION_QUERY).setId(nonce);
      case Message.PositionAnswer answer ->
          message
              .setType(RaftMessage.Type.POSITION_ANSWER)
              .setId(answer.nonce())
              .setPosition(encodePosition(answer.lastPosition()))
              .addAllAssignedNames(answer.assignment().voterNames())
              .setTarget(LogRecords.encodePosition(answer.assignment().getLineagePosition()))
              .setCommittedConfiguration(
                  LogRecords.encodeConfiguration(answer.committedConfiguration()))
              .addAllEntries(encodeEntries(answer.laterConfigurations(), payloads))
              .setJoined(answer.hasJoined())
              .setLostRecords(answer.hasLostRecords())
              .setLossTerms(encodeLossTerms(answer.lossTerms()));
      case Message.CopyRequest(long id, LineagePosition target, LogPosition hint) ->
          message
              .setType(RaftMessage.Type.COPY_REQUEST)
              .setId(id)
              .setTarget(LogRecords.encodePosition(target))
              .setHint(encodePosition(hint));
      case Message.CopiedEntries(long id, LogPosition previous, List<Entry> entries) ->
          message
              .setType(RaftMessage.Type.COPIED_ENTRIES)
              .setId(id)
              .setPosition(encodePosition(previous))
              .addAllEntries(encodeEntries(entries, payloads));
      case Message.CopiedSnapshot(long id, Snapshot snapshot) ->
          message
              .setType(RaftMessage.Type.COPIED_SNAPSHOT)
              .setId(id)
              .setSnapshot(LogRecords.encodeSnapshot(snapshot));
      case Message.CopyRefusal(long id) -> message.setType(RaftMessage.Type.COPY_REFUSAL).setId(id);
    };
  }

  private static Message.Body decodeBody(RaftMessage message, ByteBuffer payloads) {
    long id = message.getId();
    LogPosition position = decodePosition(message.getPosition());
    List<Entry> entries = decodeEntries(message.getEntriesList(), payloads);
    return switch (message.getType()) {
      case APPEND ->
          new Message.Append(
              position,
              entries,
              message.getCommitIndex(),
              message.getGeneration(),
              message.getReadRound());
      case INSTALL_SNAPSHOT ->
          new Message.InstallSnapshot(LogRecords.decodeSnapshot(message.getSnapshot()));
      case APPEND_RESPONSE ->
          new Message.AppendResponse(
              message.getSyncedIndex(),
              message.getCommitIndex(),
              message.getReadRound(),
              message.getHasState());
      case APPEND_REJECTION ->
          new Message.AppendRejection(message.getGeneration(), decodePosition(message.getHint()));
      case SUSPICION ->
          new Message.Suspicion(
              position, message.getVoter(), message.getHasState(), message.getPriority());
      case FORWARDED_ENTRIES ->
          new Message.ForwardedEntries(position, entries, message.getAgeMillis());
      case VOTE_REQUEST -> new Message.VoteRequest(id, position);
      case VOTE_RESPONSE ->
          new Message.VoteResponse(
              id, message.getGranted(), position, decodeLossTerms(message.getLossTerms()));
      case LOSS_NOTICE -> new Message.LossNotice(decodeLossTerms(message.getLossTerms()));
      case TIMEOUT_NOW -> new Message.TimeoutNow(id);
      case READ_REQUEST -> new Message.ReadRequest(id);
      case READ_RESPONSE -> new Message.ReadResponse(id, message.getReadIndex());
      case LINEAGE_QUERY -> new Message.LineageQuery(id);
      case LINEAGE_ANSWER -> new Message.LineageAnswer(id);
      case POSITION_QUERY -> new Message.PositionQuery(id);
      case POSITION_ANSWER ->
          new Message.PositionAnswer(
              id,
              position,
              LogRecords.decodeConfiguration(message.getCommittedConfiguration()),
              entries,
              decodeAssignment(message),
              message.getJoined(),
              message.getLostRecords(),
              decodeLossTerms(message.getLossTerms()));
      case COPY_REQUEST ->
          new Message.CopyRequest(
              id,
              LogRecords.decodePosition(message.getTarget()),
              decodePosition(message.getHint()));
      case COPIED_ENTRIES -> new Message.CopiedEntries(id, position, entries);
      case COPIED_SNAPSHOT ->
          new Message.CopiedSnapshot(id, LogRecords.decodeSnapshot(message.getSnapshot()));
      case COPY_REFUSAL -> new Message.CopyRefusal(id);

      case TYPE_UNSPECIFIED, UNRECOGNIZED ->
          throw new IllegalArgumentException("Unknown message type=" + message.getTypeValue());
    };
  }

  private static List<RaftEntry> encodeEntries(List<Entry> entries, List<ByteString> payloads) {
    var headers = new ArrayList<RaftEntry>(entries.size());
    for (Entry entry : entries) {
      RaftEntry.Builder header =
          RaftEntry.newBuilder().setTerm(entry.term()).setIndex(entry.index());
      if (entry.payload() instanceof Configuration configuration) {
        header.setConfiguration(LogRecords.encodeConfiguration(configuration));
      } else {
        ByteString payload = ((EntryPayload) entry.payload()).getBytes();
        header.setPayloadBytes(payload.size());
        payloads.add(payload);
      }
      headers.add(header.build());
    }
    return headers;
  }

  // Copies each payload. A small entry in a cache would otherwise retain those of other shards.
  private static List<Entry> decodeEntries(List<RaftEntry> headers, ByteBuffer payloads) {
    var entries = new ArrayList<Entry>(headers.size());
    for (RaftEntry header : headers) {
      Payload payload =
          header.hasConfiguration()
              ? LogRecords.decodeConfiguration(header.getConfiguration())
              : new EntryPayload(ByteString.copyFrom(payloads, header.getPayloadBytes()));
      entries.add(new Entry(header.getTerm(), header.getIndex(), payload));
    }
    return entries;
  }

  private static RaftPosition encodePosition(LogPosition position) {
    return RaftPosition.newBuilder().setTerm(position.term()).setIndex(position.index()).build();
  }

  private static LogPosition decodePosition(RaftPosition position) {
    return new LogPosition(position.getTerm(), position.getIndex());
  }

  private static Assignment decodeAssignment(RaftMessage message) {
    LineagePosition move = LogRecords.decodePosition(message.getTarget());
    return new Assignment(message.getAssignedNamesList(), move.position(), move.lineage());
  }

  private static RaftLossTerms encodeLossTerms(LossTerms terms) {
    return RaftLossTerms.newBuilder()
        .setAcceptedTerm(terms.acceptedTerm())
        .setPossibleTerm(terms.possibleTerm())
        .setConfirmedTerm(terms.confirmedTerm())
        .setRollbackTerm(terms.rollbackTerm())
        .build();
  }

  private static LossTerms decodeLossTerms(RaftLossTerms terms) {
    return new LossTerms(
        terms.getAcceptedTerm(),
        terms.getPossibleTerm(),
        terms.getConfirmedTerm(),
        terms.getRollbackTerm());
  }
}
