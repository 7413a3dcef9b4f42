package dev.baton.core.admission;

import dev.baton.protocol.Command;
import dev.baton.protocol.Query;

/**
 * The work that a server may refuse or defer, from the lowest priority to the highest. Heartbeats,
 * commits and workers' updates have no class, because they are never refused.
 *
 * <p>A class has two priorities: a low one for its surge, which is the rate above its usual one,
 * and a high one for its usual rate. So a surge of one class displaces no usual work of another.
 * The thresholds are values of {@link Pressure#getRatio}.
 */
public enum WorkClass {
  /** Statuses, histories, event streams, task listings and schedules. */
  READ("reads", 0.08, 0.25, 0.5),
  START("new tasks", 0.12, 0.4, 1),
  /** Deferred work of running tasks: waiting calls, overdue timers, history loads and catch-up. */
  BACKLOG("backlogs", 0.2, 0.6, 1.5),
  SIGNAL("signals", 0.2, 1, 2),
  /** Outcomes, cancellations, and the requests of operators. */
  CONTROL("requests", 2, 2, 4);

  private final String description;
  private final double surgeTargetRatio;
  private final double fullShareRatio;
  private final double zeroShareRatio;

  WorkClass(
      String description, double surgeTargetRatio, double fullShareRatio, double zeroShareRatio) {
    this.description = description;
    this.surgeTargetRatio = surgeTargetRatio;
    this.fullShareRatio = fullShareRatio;
    this.zeroShareRatio = zeroShareRatio;
  }

  public static WorkClass classifyCommand(Command command) {
    return switch (command.getKindCase()) {
      case START_TASK -> START;
      case SIGNAL_TASK -> SIGNAL;
      default -> CONTROL;
    };
  }

  public static WorkClass classifyQuery(Query query) {
    return switch (query.getKindCase()) {
      case GET_TASK, GET_UPDATE_REPLY, LIST_TASKS, GET_SCHEDULE, LIST_SCHEDULES -> READ;
      default -> CONTROL;
    };
  }

  @SuppressWarnings("EnumOrdinal") // A mask is never saved or sent.
  int getMask() {
    return 1 << ordinal();
  }

  String getDescription() {
    return description;
  }

  /**
   * Returns the multiple of the usual rate that has the high priority. It covers random arrivals
   * and steady growth. Signals also grow with the running tasks, and their clients do not give up.
   */
  double getUsualRateMargin() {
    return this == SIGNAL ? 3 : 1.25;
  }

  /** Returns the pressure below which a surge may grow, and above which it must shrink. */
  double getSurgeTargetRatio() {
    return surgeTargetRatio;
  }

  /** Returns the fraction of the usual rate that is admitted at {@code pressureRatio}. */
  double computeShare(double pressureRatio) {
    return Math.clamp((zeroShareRatio - pressureRatio) / (zeroShareRatio - fullShareRatio), 0, 1);
  }

  /** Returns the pressure from which even a short burst is refused. */
  double getCutoffRatio() {
    return 2 * zeroShareRatio;
  }
}
