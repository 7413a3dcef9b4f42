package dev.baton.core.admission;

/**
 * Decides whether work that nobody waits for, such as copies and expiries, may run at full speed.
 */
public final class SpareCapacity {
  private static final double MAX_CPU_RATIO = 0.9;

  /** Below the pressure at which any class of work is refused. */
  private static final double MAX_PRESSURE_RATIO = 0.07;

  private SpareCapacity() {}

  public static boolean isAvailable(Allowance allowance) {
    return allowance.getCpuRatio() < MAX_CPU_RATIO
        && allowance.getPressure(WorkClass.BACKLOG).getRatio() < MAX_PRESSURE_RATIO;
  }
}
