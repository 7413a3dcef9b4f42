package dev.baton.core.rejoin;

import java.util.List;

/** The next step of a replica that has not joined yet. */
public sealed interface RejoinAction {
  /** Ask these peers for their term and last log position, unsynced entries included. */
  record QueryPeers(long nonce, List<String> peerNames) implements RejoinAction {}

  /** Durably store {@code term} with a vote for this replica, so that it grants no vote in it. */
  record AdoptTerm(long term) implements RejoinAction {}

  /** Copy the log of {@code peerName} up to {@code floor}, and sync it. */
  record CopyLog(String peerName, LogPosition floor) implements RejoinAction {}

  /** Durably record that the entries up to {@code index} are committed. */
  record SaveCommittedIndex(long index) implements RejoinAction {}

  /** Write the marker. From then on the replica votes, acknowledges entries and serves reads. */
  record Join() implements RejoinAction {}
}
