package dev.baton.raft;

/** Measures the time since an event, on the clock that omits pauses. */
final class Stopwatch {
  private static final long STOPPED = -1;

  private final ServerContext server;
  private long startMillis = STOPPED;

  Stopwatch(ServerContext server) {
    this.server = server;
  }

  static Stopwatch createStarted(ServerContext server) {
    var stopwatch = new Stopwatch(server);
    stopwatch.restart();
    return stopwatch;
  }

  void restart() {
    startMillis = server.getTimerMillis();
  }

  void stop() {
    startMillis = STOPPED;
  }

  /** Starts the stopwatch unless it is running, or stops it. */
  void setRunning(boolean isRunning) {
    if (!isRunning) {
      stop();
    } else if (startMillis == STOPPED) {
      restart();
    }
  }

  /** Returns whether it has run for {@code durationMillis}. */
  boolean hasReached(long durationMillis) {
    return startMillis != STOPPED && server.getTimerMillis() - startMillis >= durationMillis;
  }

  /** Returns whether it is stopped or has run for {@code intervalMillis}. */
  boolean isDue(long intervalMillis) {
    return startMillis == STOPPED || hasReached(intervalMillis);
  }
}
