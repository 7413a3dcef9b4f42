package dev.baton.protocol;

import dev.baton.protocol.wire.Slice;

/**
 * When a task continues as a new run, its earlier run becomes a finished task with the ID {@code
 * TASK_ID@INSTANCE.baton-run}, which has the task's hash slot.
 */
public final class RunIds {
  public static final String SUFFIX = ".baton-run";

  private RunIds() {}

  public static String formatRunId(String taskId, long instance) {
    return taskId + "@" + instance + SUFFIX;
  }

  /** Returns {@code id} itself unless it names an earlier run. */
  public static String parseTaskId(String id) {
    int endIndex = id.endsWith(SUFFIX) ? id.lastIndexOf('@') : -1;
    return endIndex < 0 ? id : id.substring(0, endIndex);
  }

  /** A quick check of an ID in UTF-8, which is false for most tasks. */
  static boolean mayBeRunId(Slice id) {
    int endOffset = id.getOffset() + id.getLength();
    return id.getLength() > SUFFIX.length() && id.getArray()[endOffset - SUFFIX.length()] == '.';
  }
}
