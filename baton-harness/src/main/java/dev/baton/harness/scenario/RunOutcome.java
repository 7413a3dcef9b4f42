package dev.baton.harness.scenario;

/** How a scenario ended. */
public enum RunOutcome {
  PASSED(0),
  FAILED(1),
  /** The scenario needs namespaces, which this machine does not offer. */
  UNSUPPORTED(3);

  private final int exitCode;

  RunOutcome(int exitCode) {
    this.exitCode = exitCode;
  }

  public int getExitCode() {
    return exitCode;
  }
}
