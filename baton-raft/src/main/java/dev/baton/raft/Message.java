package dev.baton.raft;

import java.util.List;

/**
 * A message between two replicas of one shard. It may be lost, duplicated, delayed or reordered.
 *
 * @param term the sender's term
 */
public record Message(int shard, long term, Body body) {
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

  /** Answers a vote request. A new leader starts to replicate at {@code lastPosition}. */
  public record VoteResponse(long campaignId, boolean isGranted, LogPosition lastPosition)
      implements Body {}

  /** Asks the target of a leadership transfer to campaign at once (section 3.10). */
  public record TimeoutNow() implements Body {}

  /** Asks the leader for an index that covers the sender's reads up to {@code readId}. */
  public record ReadRequest(long readId) implements Body {}

  public record ReadResponse(long readId, long readIndex) implements Body {}

  public record PositionQuery(long nonce, long acceptedLossTerm) implements RejoinBody {}

  /**
   * Describes a replica to one that rejoins.
   *
   * @param lastPosition includes unsynced entries. It is at least the position of the sender's
   *     {@link Assignment}.
   * @param committedConfiguration the configuration at {@code commitIndex}
   * @param laterConfigurations the entries after {@code commitIndex} that change the voters
   */
  public record PositionAnswer(
      long nonce,
      LogPosition lastPosition,
      long commitIndex,
      Configuration committedConfiguration,
      List<Entry> laterConfigurations,
      boolean hasJoined,
      boolean hasLostRecords,
      long acceptedLossTerm)
      implements RejoinBody {}

  /** Asks for the entries up to {@code target}. {@code hint} is as in {@link AppendRejection}. */
  public record CopyRequest(long requestId, LogPosition target, LogPosition hint)
      implements RejoinBody {}

  /** Without entries, it answers a repeated request whose entries have already been sent. */
  public record CopiedEntries(long requestId, LogPosition previous, List<Entry> entries)
      implements RejoinBody {}

  public record CopiedSnapshot(long requestId, Snapshot snapshot) implements RejoinBody {}

  /** The sender lacks the target, or is a witness that lacks the earlier entries. */
  public record CopyRefusal(long requestId) implements RejoinBody {}
}
