package dev.baton.core.rejoin;

import com.google.common.collect.Maps;
import java.util.List;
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
 * @param recordsLost whether its log was found empty, damaged or rolled back since it last joined
 * @param movingVoterNames the voters that its configurations add or remove
 */
public record PeerAnswer(
    long term,
    LogPosition position,
    long committedIndex,
    Map<String, Long> lastIndexByVoter,
    boolean joined,
    LogPosition lastMovePosition,
    boolean recordsLost,
    List<String> movingVoterNames) {
  Set<String> listVotersFrom(long index) {
    return Maps.filterValues(lastIndexByVoter, lastIndex -> lastIndex >= index).keySet();
  }
}
