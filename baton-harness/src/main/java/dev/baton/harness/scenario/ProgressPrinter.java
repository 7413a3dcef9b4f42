package dev.baton.harness.scenario;

import dev.baton.harness.load.LoadProgress;
import java.io.PrintStream;
import java.time.Duration;

/** Prints a run's live progress as table rows, with its events between them. */
public final class ProgressPrinter {
  private static final int MAX_ROWS_PER_DURATION = 120;
  private static final double NANOS_PER_SECOND = 1e9;

  private final PrintStream output;
  private final long minIntervalNanos;
  private final long startNanos = System.nanoTime();
  private long lastRowNanos = startNanos;
  private long lastCallCount;

  public ProgressPrinter(PrintStream output, Duration runDuration) {
    this.output = output;
    minIntervalNanos = runDuration.toNanos() / MAX_ROWS_PER_DURATION;
    output.printf("%n  time  calls/s  live tasks  finished  overdue  unresolved  refused%n");
  }

  public void printEvent(String text) {
    output.printf("%5.0fs  -- %s%n", getSecondsSince(startNanos), text);
  }

  public void printProgress(LoadProgress progress) {
    if (System.nanoTime() - lastRowNanos < minIntervalNanos) {
      return;
    }
    output.printf(
        "%5.0fs %8.0f %11d %9d %8d %11d %8d%n",
        getSecondsSince(startNanos),
        (double) (progress.callCount() - lastCallCount) / getSecondsSince(lastRowNanos),
        progress.liveTaskCount(),
        progress.finishedTaskCount(),
        progress.overdueTaskCount(),
        progress.unresolvedEffectCount(),
        progress.refusedRequestCount());
    lastRowNanos = System.nanoTime();
    lastCallCount = progress.callCount();
  }

  private static double getSecondsSince(long timeNanos) {
    return (double) (System.nanoTime() - timeNanos) / NANOS_PER_SECOND;
  }
}
