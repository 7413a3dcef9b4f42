package dev.baton.harness.system;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;

/** Waits for conditions that offer no notification. */
public final class Polling {
  /** A check that may block. */
  @FunctionalInterface
  public interface Condition {
    boolean isMet() throws IOException, InterruptedException;
  }

  private Polling() {}

  /** Returns false if {@link System#nanoTime} passed {@code deadlineNanos} first. */
  public static boolean waitUntil(Duration interval, long deadlineNanos, Condition condition)
      throws InterruptedException {
    try {
      while (!condition.isMet()) {
        if (System.nanoTime() >= deadlineNanos) {
          return false;
        }
        Thread.sleep(interval);
      }
      return true;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
