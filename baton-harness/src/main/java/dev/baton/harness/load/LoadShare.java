package dev.baton.harness.load;

/**
 * One of {@code count} load generators. It owns the task indexes that are {@code index} modulo
 * {@code count}.
 */
public record LoadShare(int index, int count) {
  public static final LoadShare WHOLE = new LoadShare(0, 1);

  int computeTaskIndex(int sequenceNumber) {
    return sequenceNumber * count + index;
  }

  boolean ownsTask(int taskIndex) {
    return taskIndex % count == index;
  }
}
