package dev.baton.core.rejoin;

import java.util.List;

/**
 * A peer's answer to a position query.
 *
 * @param position its last log position, unsynced entries included
 * @param voterNames the voters of its last configuration that is known to be committed, and of all
 *     later ones. Empty if it has never had a log.
 * @param joined whether its own disk is known to be current
 */
public record PeerAnswer(
    long term, LogPosition position, List<String> voterNames, boolean joined) {}
