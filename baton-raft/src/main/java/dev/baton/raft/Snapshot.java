package dev.baton.raft;

/**
 * A descriptor that stands for the committed entries up to {@code position}. The caller copies the
 * state itself out of band.
 *
 * @param storeIndex the caller's value, which is passed on unread
 */
public record Snapshot(LogPosition position, Configuration configuration, long storeIndex) {
  public static final Snapshot EMPTY = new Snapshot(LogPosition.EMPTY, Configuration.UNKNOWN, 0);

  public LineagePosition getLineagePosition() {
    return new LineagePosition(configuration.lineage(), position);
  }
}
