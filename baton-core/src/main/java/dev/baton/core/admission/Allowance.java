package dev.baton.core.admission;

import java.util.Arrays;
import java.util.Optional;

/** How much work of each class a server accepts at one moment. Immutable. */
@SuppressWarnings("EnumOrdinal") // An array is cheaper to copy than an EnumMap.
public final class Allowance {
  private static final WorkClass[] CLASSES = WorkClass.values();

  /** That of a server without load. */
  public static final Allowance UNLIMITED =
      new Allowance(
          Arrays.stream(CLASSES).map(unused -> Pressure.NONE).toArray(Pressure[]::new),
          new double[CLASSES.length],
          0,
          0,
          BacklogGrowth.MAX_FACTOR);

  /** A saturated CPU proves no overload: compilers use it, and batches grow with the load. */
  private static final double MIN_GROWTH_GAIN = 1;

  /** A class causes only a part of the CPU use, so it can grow faster than the whole. */
  private static final double GROWTH_GAIN_PER_SPARE_CPU = 2;

  private static final double MIN_CPU_RATIO = 0.01;
  static final double SATURATED_CPU_RATIO = 0.85;

  /** A mean delay of this much would be a pressure of 1. */
  private static final double MEAN_DELAY_LIMIT_MILLIS = 900;

  /** The highest pressure on each class, by its ordinal. */
  private final Pressure[] pressures;

  /** The pressure ratio that limits each class's usual rate, by its ordinal. */
  private final double[] usualRatios;

  private final double cpuRatio;
  private final long meanDelayMillis;
  private final double backlogGrowthLimit;

  private Allowance(
      Pressure[] pressures,
      double[] usualRatios,
      double cpuRatio,
      long meanDelayMillis,
      double backlogGrowthLimit) {
    this.usualRatios = usualRatios;
    this.meanDelayMillis = meanDelayMillis;
    this.backlogGrowthLimit = backlogGrowthLimit;
    this.pressures = pressures;
    this.cpuRatio = cpuRatio;
  }

  /** Returns this allowance, limited by {@code value} of {@code resource} too. */
  public Allowance withPressure(Resource resource, long value) {
    double ratio = resource.computeRatio(value);
    // On saturated cores, any work that is refused makes room for the delayed stage.
    boolean isCpuShared = cpuRatio >= SATURATED_CPU_RATIO && resource.dependsOnCpu();
    Allowance raised = this;
    for (WorkClass workClass : CLASSES) {
      if (resource.limitsClass(workClass) || (isCpuShared && workClass != WorkClass.CONTROL)) {
        raised = raised.withUsualRatio(workClass, ratio * resource.getUsualRateWeight(workClass));
        if (ratio > getRatio(workClass)) {
          raised = raised.withHighestPressure(workClass, new Pressure(resource, value));
        }
      }
    }
    return raised;
  }

  private Allowance withHighestPressure(WorkClass workClass, Pressure pressure) {
    Pressure[] raised = pressures.clone();
    raised[workClass.ordinal()] = pressure;
    return new Allowance(raised, usualRatios, cpuRatio, meanDelayMillis, backlogGrowthLimit);
  }

  /**
   * Returns this allowance, with the usual rate of {@code workClass} limited by {@code ratio} too.
   */
  Allowance withUsualRatio(WorkClass workClass, double ratio) {
    if (ratio <= usualRatios[workClass.ordinal()]) {
      return this;
    }
    double[] raised = usualRatios.clone();
    raised[workClass.ordinal()] = ratio;
    return new Allowance(pressures, raised, cpuRatio, meanDelayMillis, backlogGrowthLimit);
  }

  /**
   * {@code newCpuRatio} is the used fraction of the available CPU. By itself it only slows the rise
   * of a surge. It must be set before the pressures.
   */
  public Allowance withCpuRatio(double newCpuRatio) {
    return new Allowance(pressures, usualRatios, newCpuRatio, meanDelayMillis, backlogGrowthLimit);
  }

  /** {@code limit} is from {@link BacklogGrowth}, and concerns only a {@link BacklogPacer}. */
  public Allowance withBacklogGrowthLimit(double limit) {
    return new Allowance(pressures, usualRatios, cpuRatio, meanDelayMillis, limit);
  }

  /**
   * {@code millis} is from {@link ClusterDelay}. It rises before a standing queue forms, but also
   * after a pause, so it limits only surges and no class's usual rate.
   */
  public Allowance withMeanDelayMillis(long millis) {
    return new Allowance(pressures, usualRatios, cpuRatio, millis, backlogGrowthLimit);
  }

  double getBacklogGrowthLimit() {
    return backlogGrowthLimit;
  }

  double getCpuRatio() {
    return cpuRatio;
  }

  /** Returns the pressure that limits {@code workClass} most. */
  public Pressure getPressure(WorkClass workClass) {
    return pressures[workClass.ordinal()];
  }

  /** Returns the fraction of the class's usual rate that is admitted, from 0 to 1. */
  public double getShare(WorkClass workClass) {
    return workClass.computeShare(usualRatios[workClass.ordinal()]);
  }

  /**
   * Returns the multiple of its rate of the last second that a surge of the class may have. It is 1
   * at the class's target pressure, 0 at twice that, and rises with the spare CPU below it.
   */
  public double getGrowthFactor(WorkClass workClass) {
    double headroom =
        1
            - Math.max(getRatio(workClass), getMeanRatio(workClass))
                / workClass.getSurgeTargetRatio();
    if (headroom <= 0) {
      return Math.max(0, 1 + headroom);
    }
    double spareCpuMultiple = 1 / Math.max(cpuRatio, MIN_CPU_RATIO) - 1;
    return 1 + headroom * Math.max(MIN_GROWTH_GAIN, GROWTH_GAIN_PER_SPARE_CPU * spareCpuMultiple);
  }

  /** Returns whether a surge of the class must shrink. */
  public boolean isAboveTarget(WorkClass workClass) {
    return getRatio(workClass) >= workClass.getSurgeTargetRatio();
  }

  /** Returns whether all work of the class is refused, even a short burst. */
  public boolean isCutOff(WorkClass workClass) {
    return usualRatios[workClass.ordinal()] >= workClass.getCutoffRatio();
  }

  /** Returns a sentence without its subject and period, such as "limits reads: its heap ...". */
  public String describeRefusal(WorkClass workClass) {
    return "limits " + workClass.getDescription() + ": " + describeCause(workClass);
  }

  String describeCause(WorkClass workClass) {
    return findSurgeCause(workClass)
        .orElse(
            getShare(workClass) < 1
                ? "its threads have been delayed for several seconds"
                : "their rate is far above the usual one");
  }

  /** As {@link #findLimitingCause}, and includes the mean delay. */
  Optional<String> findSurgeCause(WorkClass workClass) {
    return !isAboveTarget(workClass) && getMeanRatio(workClass) >= workClass.getSurgeTargetRatio()
        ? Optional.of("busy servers delay calls by " + meanDelayMillis + " ms on average")
        : findLimitingCause(workClass);
  }

  /** Describes the pressure for which a surge of the class must shrink, if there is one. */
  public Optional<String> findLimitingCause(WorkClass workClass) {
    return isAboveTarget(workClass)
        ? Optional.of(getPressure(workClass).describeCause())
        : Optional.empty();
  }

  /** Reads cost no other server, and a failed region's reads are a surge on the survivors. */
  private double getMeanRatio(WorkClass workClass) {
    return workClass == WorkClass.READ ? 0 : meanDelayMillis / MEAN_DELAY_LIMIT_MILLIS;
  }

  private double getRatio(WorkClass workClass) {
    return getPressure(workClass).getRatio();
  }
}
