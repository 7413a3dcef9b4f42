/**
 * Raft for all shards of one server, as a state machine without threads, sockets, files or clocks.
 *
 * <p>{@link dev.baton.raft.RaftServer} and {@link dev.baton.raft.Replica} are the entry points. A
 * replica has one {@code Role} at a time: {@code Rejoiner}, {@code Follower}, {@code Candidate} or
 * {@code Leader}. Section numbers refer to Ongaro's dissertation, "Consensus: Bridging Theory and
 * Practice". These rules differ from it:
 *
 * <ul>
 *   <li>Heartbeats belong to a pair of servers, not to a shard ({@code Peer}).
 *   <li>Pre-votes are sent without a request, before the failure timeout ({@code PreVote}).
 *   <li>A leader commits only entries that it has synced itself ({@code Leader}).
 *   <li>New voters are announced first, and a leader never removes itself ({@code VoterChange}).
 *   <li>A learner receives only committed entries ({@code Replicator}).
 *   <li>A disk may be old or empty ({@code Rejoiner}).
 *   <li>Committed entries may be lost, and a disk that holds them may return ({@code Lineage}).
 * </ul>
 *
 * <p>Safety depends on no timer, and on no order or delivery of messages.
 */
@NullMarked
package dev.baton.raft;

import org.jspecify.annotations.NullMarked;
