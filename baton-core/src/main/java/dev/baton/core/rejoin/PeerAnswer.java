package dev.baton.core.rejoin;

import com.google.common.collect.Maps;
import java.util.Map;
import java.util.Set;

/**
 * A peer's answer to a position query.
 *
 * @param position its last log position, unsynced entries included
 * @param committedIndex the highest index that its disk records as committed
 * @param lastIndexByVoter the voters of its configurations from its snapshot on, each with the last
 *     index at which it was a voter. Empty if the peer has never had a log.
 * @param joined whether its own disk is known to be current
 * @param lastMovePosition that of its {@link VoterAssignment}
 */
public record PeerAnswer(
    long term,
    LogPosition position,
    long committedIndex,
    Map<String, Long> lastIndexByVoter,
    boolean joined,
    LogPosition lastMovePosition) {
  Set<String> listVotersFrom(long index) {
    return Maps.filterValues(lastIndexByVoter, lastIndex -> lastIndex >= index).keySet();
  }
}
