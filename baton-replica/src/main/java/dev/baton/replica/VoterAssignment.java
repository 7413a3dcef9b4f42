package dev.baton.replica;

import dev.baton.raft.LineagePosition;
import java.util.List;

/**
 * What a server's copy of the membership, which may be out of date, states about one shard.
 *
 * @param voterNames the voters before any pending move, in their order of preference as leaders
 * @param lastMovePosition a committed position at or after the end of the shard's last move, or
 *     {@link LineagePosition#EMPTY} if it has never moved
 */
public record VoterAssignment(List<String> voterNames, LineagePosition lastMovePosition) {}
