package dev.baton.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The replica of shard 0 on server a. The test sends its peers' messages and ends its syncs. */
final class ScriptedReplica {
  static final Lineage LINEAGE =
      new Lineage(List.of(new Lineage.Branch(1, 1_000, 1, List.of())), LossTerms.NONE);
  static final Configuration VOTERS =
      new Configuration(List.of("a", "b", "c")).withLineage(LINEAGE);
  static final Payload DATA = () -> 36;
  static final long ENTRY_BYTES = new Entry(1, 1, DATA).getSizeBytes();

  final RaftServer server;
  final Replica replica;
  final List<Write> writes = new ArrayList<>();

  private final List<Event> events = new ArrayList<>();
  private final Map<String, List<Message>> messagesByRecipient = new HashMap<>();

  /** What each peer's messages carry. */
  final Map<String, LineagePosition> committedByPeer = new HashMap<>();

  private long nowMillis;
  private long sequence;
  private long lastBatchId;

  ScriptedReplica(RaftOptions options, long incarnation, StoredLog storedLog) {
    this(options, incarnation, storedLog, Snapshot.EMPTY);
  }

  ScriptedReplica(RaftOptions options, long incarnation, StoredLog storedLog, Snapshot store) {
    server = new RaftServer("a", options, incarnation, 0, () -> 0);
    replica =
        server.addReplica(0, storedLog, store, Assignment.createInitial(VOTERS.voterNames()), 0);
    flushOutput();
    if (getStatus().hasJoined()) {
      completeStartCheck(0);
    }
  }

  /** Lets both peers show their lineage to the replica of {@code shard}. */
  void completeStartCheck(int shard) {
    var query =
        new Message(
            shard, 0, new LineagePosition(LINEAGE, LogPosition.EMPTY), new Message.LineageQuery(0));
    for (String name : List.of("b", "c")) {
      sequence++;
      var claims = new Envelope.Claims(sequence, Map.of());
      server.receiveEnvelope(
          new Envelope(name, "a", 0, sequence, sequence, claims, 0, List.of(query)), nowMillis);
    }
    flushOutput();
    messagesByRecipient
        .values()
        .forEach(
            messages ->
                messages.removeIf(
                    message ->
                        message.body() instanceof Message.LineageQuery
                            || message.body() instanceof Message.LineageAnswer));
  }

  /** Starts a follower in {@code term} with one synced entry for each of {@code entryTerms}. */
  static ScriptedReplica startFollower(long term, long... entryTerms) {
    return new ScriptedReplica(RaftOptions.DEFAULT, 0, createStoredLog(VOTERS, term, entryTerms));
  }

  /** Starts the leader of term 2. Its entries 1 and 2 are committed, and b and c hold them. */
  static ScriptedReplica startLeader(RaftOptions options) {
    var leader = new ScriptedReplica(options, 0, createStoredLog(VOTERS, 1, 1));
    leader.winElection("b");
    leader.acknowledgeEntries(2, "b", "c");
    leader.acknowledgeEntries(2, "b", "c");
    leader.clearOutput();
    return leader;
  }

  static StoredLog createStoredLog(Configuration voters, long term, long... entryTerms) {
    List<LogPosition> positions =
        IntStream.range(0, entryTerms.length)
            .filter(i -> i == 0 || entryTerms[i] != entryTerms[i - 1])
            .mapToObj(i -> new LogPosition(entryTerms[i], i + 1))
            .toList();
    return new StoredLog(
        new HardState(term, null, 0, false, LossTerms.NONE),
        new Snapshot(LogPosition.EMPTY, voters, 0),
        LogPosition.EMPTY,
        positions,
        entryTerms.length,
        List.of(),
        true);
  }

  /** Returns an append of one entry for each of {@code entryTerms}. */
  static Message.Append createAppend(LogPosition previous, long commitIndex, long... entryTerms) {
    List<Entry> entries =
        IntStream.range(0, entryTerms.length)
            .mapToObj(i -> new Entry(entryTerms[i], previous.index() + i + 1, DATA))
            .toList();
    return new Message.Append(previous, entries, commitIndex, 0, 0);
  }

  static Message.VoteResponse createVote(
      long campaignId, boolean isGranted, LogPosition lastPosition) {
    return new Message.VoteResponse(campaignId, isGranted, lastPosition, LossTerms.NONE);
  }

  ReplicaStatus getStatus() {
    return replica.getStatus();
  }

  /** Makes it a candidate, and returns its campaign ID. */
  long startCampaign() {
    receiveMessage("b", getStatus().term(), new Message.TimeoutNow(0));
    return takeMessages("b", Message.VoteRequest.class).getLast().campaignId();
  }

  /** Wins with votes from logs that equal its own, and syncs its first entry. */
  void winElection(String... voterNames) {
    var vote = createVote(startCampaign(), true, getStatus().lastPosition());
    completeSync();
    for (String name : voterNames) {
      receiveMessage(name, getStatus().term(), vote);
    }
    completeSync();
    assertThat(getStatus().leaderName()).isEqualTo("a");
  }

  void acknowledgeEntries(long index, String... followerNames) {
    confirmReadRound(0, index, followerNames);
  }

  void confirmReadRound(long round, long index, String... followerNames) {
    for (String name : followerNames) {
      long commitIndex = Math.min(index, getStatus().commitIndex());
      receiveMessage(
          name, getStatus().term(), new Message.AppendResponse(index, commitIndex, round, true));
    }
  }

  void proposeEntries(int count) {
    for (int i = 0; i < count; i++) {
      assertThat(replica.proposeEntry(getStatus().term(), DATA)).isEqualTo(RequestResult.ACCEPTED);
    }
    flushOutput();
  }

  /** The sender claims {@code term} unless it sends a suspicion. */
  void receiveMessage(String senderName, long term, Message.Body body) {
    sequence++;
    var claims =
        new Envelope.Claims(
            sequence, body instanceof Message.Suspicion ? Map.of() : Map.of(0, term));
    server.receiveEnvelope(
        new Envelope(
            senderName,
            "a",
            0,
            sequence,
            sequence,
            claims,
            0,
            List.of(
                new Message(
                    0,
                    term,
                    committedByPeer.getOrDefault(
                        senderName, new LineagePosition(LINEAGE, LogPosition.EMPTY)),
                    body))),
        nowMillis);
    flushOutput();
  }

  /** Advances the time, during which only {@code liveNames} send heartbeats. */
  void advanceTime(long durationMillis, String... liveNames) {
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; ) {
      nowMillis += 10;
      sequence++;
      for (String name : liveNames) {
        server.receiveEnvelope(
            new Envelope(name, "a", 0, sequence, sequence, null, 0, List.of()), nowMillis);
      }
      server.tick(nowMillis);
      flushOutput();
    }
  }

  void completeSync() {
    completeSync(lastBatchId);
  }

  void completeSync(long batchId) {
    server.completeSync(batchId);
    flushOutput();
  }

  /** Returns the ID of the batch. */
  long flushOutput() {
    Output output = server.flush();
    lastBatchId = output.batchId();
    writes.addAll(output.writes());
    events.addAll(output.events());
    for (Envelope envelope : output.envelopes()) {
      messagesByRecipient
          .computeIfAbsent(envelope.recipientName(), _ -> new ArrayList<>())
          .addAll(envelope.messages());
    }
    return lastBatchId;
  }

  void clearOutput() {
    writes.clear();
    events.clear();
    messagesByRecipient.clear();
  }

  /** Removes and returns the messages of {@code type} that were sent to {@code recipientName}. */
  <T extends Message.Body> List<T> takeMessages(String recipientName, Class<T> type) {
    List<Message> messages = messagesByRecipient.getOrDefault(recipientName, new ArrayList<>());
    List<T> bodies =
        messages.stream().map(Message::body).filter(type::isInstance).map(type::cast).toList();
    messages.removeIf(message -> type.isInstance(message.body()));
    return bodies;
  }

  <T extends Event> List<T> listEvents(Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }
}
