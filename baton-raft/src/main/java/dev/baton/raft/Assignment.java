package dev.baton.raft;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;

/**
 * The voters of a shard at a committed position, according to a copy of the cluster's membership
 * record. It may be out of date.
 *
 * @param position from {@link Event.VotersChanged}, or {@link LogPosition#EMPTY} for the voters
 *     with which the shard was created
 */
public record Assignment(List<String> voterNames, LogPosition position) {
  public Assignment {
    checkArgument(!voterNames.isEmpty(), "voterNames must not be empty");
    voterNames = new Configuration(voterNames).voterNames();
  }
}
