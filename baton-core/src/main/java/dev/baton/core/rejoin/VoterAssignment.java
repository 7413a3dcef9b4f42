package dev.baton.core.rejoin;

import java.util.List;

/**
 * What a server's copy of the membership, which may be out of date, states about one shard.
 *
 * @param voterNames the voters before any pending move, the preferred leader first
 * @param lastMovePosition a committed position at or after the end of the shard's last move, or
 *     {@link LogPosition#EMPTY} if it has never moved
 */
public record VoterAssignment(List<String> voterNames, LogPosition lastMovePosition) {}
