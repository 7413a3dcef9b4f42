package dev.baton.harness.distributed;

/** What a load generator writes once its records are complete. The start is in the run's clock. */
record LoadSummary(int loadNumber, long measurementStartNanos, ClockOffset clock) {
  static final String FILE_NAME = "load.json";
}
