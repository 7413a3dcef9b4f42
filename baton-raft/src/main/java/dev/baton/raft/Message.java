package dev.baton.raft;

import java.util.List;

/**
 * A message between two replicas of one shard. It may be lost, duplicated, delayed or reordered.
 *
 * @param term the sender's term
 * @param committed the sender's last committed entry, with the lineage of its whole log
 */
public record Message(int shard, long term, LineagePosition committed, Body body) {
  /** The type and the fields of a message. */
  public sealed interface Body {}

  /** A message of the rejoin protocol. Its term does not depose a leader. */
  public sealed interface RejoinBody extends Body {}

  /**
   * Carries a leader's entries, or none as a probe.
   *
   * @param generation counts the times that the leader has rewound this follower's pipeline
   * @param readRound the leader's latest ReadIndex round
   */
  public record Append(
      LogPosition previous, List<Entry> entries, long commitIndex, long generation, long readRound)
      implements Body {}

  /** Replaces entries that the leader has released. Appends follow without waiting for a reply. */
  public record InstallSnapshot(Snapshot snapshot) implements Body {}

  /**
   * A follower's progress. One response can cover many appends.
   *
   * @param syncedIndex its synced log equals the leader's up to this index
   */
  public record AppendResponse(long syncedIndex, long commitIndex, long readRound, boolean hasState)
      implements Body {}

  /**
   * The follower lacks the previous entry of an append, or has a higher term.
   *
   * @param hint its last entry that may equal the leader's
   */
  public record AppendRejection(long generation, LogPosition hint) implements Body {}

  /** Answers a leader whose lineage has no branch for the sender's {@code lossTerms}. */
  public record LossNotice(LossTerms lossTerms) implements Body {}

  /**
   * The sender suspects its leader or has none. It is a pre-vote for any replica whose log is not
   * before {@code lastPosition}.
   */
  public record Suspicion(LogPosition lastPosition, boolean isVoter, boolean hasState, int priority)
      implements Body {}

  /**
   * The end of a follower's log, for a preferred successor that lacks it.
   *
   * @param ageMillis the time since the sender last received an entry
   */
  public record ForwardedEntries(LogPosition previous, List<Entry> entries, long ageMillis)
      implements Body {}

  /** Asks for a vote. {@code campaignId} differs even if the candidate repeats a term. */
  public record VoteRequest(long campaignId, LogPosition lastPosition) implements Body {}

  /**
   * Answers a vote request.
   *
   * @param lastPosition the sender's last entry that the candidate's lineage does not exclude. A
   *     new leader starts to replicate there.
   * @param lossTerms from the sender's {@link HardState}
   */
  public record VoteResponse(
      long campaignId, boolean isGranted, LogPosition lastPosition, LossTerms lossTerms)
      implements Body {
    static VoteResponse createRefusal(VoteRequest request) {
      return new VoteResponse(request.campaignId(), false, LogPosition.EMPTY, LossTerms.NONE);
    }
  }

  /**
   * Asks the target of a leadership transfer to campaign at once (section 3.10), if it holds the
   * leader's entries up to {@code lastIndex}. It follows those without waiting for their response.
   */
  public record TimeoutNow(long lastIndex) implements Body {}

  /** Asks the leader for an index that covers the sender's reads up to {@code readId}. */
  public record ReadRequest(long readId) implements Body {}

  public record ReadResponse(long readId, long readIndex) implements Body {}

  /** Asks for the recipient's committed position, which every message carries. */
  public record LineageQuery(long nonce) implements RejoinBody {}

  /** Only a replica that has joined sends it. */
  public record LineageAnswer(long nonce) implements RejoinBody {}

  public record PositionQuery(long nonce) implements RejoinBody {}

  /**
   * Describes a replica to one that rejoins.
   *
   * @param lastPosition includes unsynced entries
   * @param committedConfiguration the configuration at the message's committed position
   * @param laterConfigurations the entries after that position that change the configuration
   */
  public record PositionAnswer(
      long nonce,
      LogPosition lastPosition,
      Configuration committedConfiguration,
      List<Entry> laterConfigurations,
      Assignment assignment,
      boolean hasJoined,
      boolean hasLostRecords,
      LossTerms lossTerms)
      implements RejoinBody {}

  /** Asks for the entries up to {@code target}. {@code hint} is as in {@link AppendRejection}. */
  public record CopyRequest(long requestId, LineagePosition target, LogPosition hint)
      implements RejoinBody {}

  /** Without entries, it answers a repeated request whose entries have already been sent. */
  public record CopiedEntries(long requestId, LogPosition previous, List<Entry> entries)
      implements RejoinBody {}

  public record CopiedSnapshot(long requestId, Snapshot snapshot) implements RejoinBody {}

  /** The sender lacks the target, or is a witness that lacks the earlier entries. */
  public record CopyRefusal(long requestId) implements RejoinBody {}
}
