package dev.baton.raft;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;

/**
 * The voters of a shard at a committed position, according to a copy of the cluster's membership
 * record. It may be out of date.
 *
 * @param position from {@link Event.VotersChanged}, or {@link LogPosition#EMPTY} for the voters
 *     with which the shard was created
 * @param lineage the lineage at {@code position}
 */
public record Assignment(List<String> voterNames, LogPosition position, Lineage lineage) {
  public Assignment {
    checkArgument(!voterNames.isEmpty(), "voterNames must not be empty");
    voterNames = new Configuration(voterNames).voterNames();
  }

  /** Returns the assignment with which a shard is created. */
  public static Assignment createInitial(List<String> voterNames) {
    return new Assignment(voterNames, LogPosition.EMPTY, Lineage.EMPTY);
  }

  public LineagePosition getLineagePosition() {
    return new LineagePosition(lineage, position);
  }
}
