package dev.baton.sdk;

import com.google.errorprone.annotations.CanIgnoreReturnValue;

/**
 * A group of steps that can be compensated without the rest of their task. The step {@code capture}
 * of the scope {@code leg-2} is named {@code leg-2.capture}. A scope needs no closing: the
 * compensations that it has not run are its task's.
 *
 * <pre>{@code
 * Scope leg = context.openScope("leg-2");
 * try {
 *   leg.runEffect("capture", capture.withCompensation(refund));
 *   leg.runEffect("ticket", ticket);
 * } catch (EffectDeclinedException e) {
 *   leg.compensate();
 * }
 * }</pre>
 */
public interface Scope extends TaskContext {
  /**
   * Waits for the outcomes of the effects of this scope and of those nested in it, and runs their
   * compensations, latest first. No compensation runs a second time, whether this method, an
   * enclosing scope or the task's failure asks for it. A cancellation does not interrupt it.
   *
   * @return false if one of them has failed or is unresolved. The task continues, but does not
   *     finish until that one has succeeded or an operator has skipped it
   */
  @CanIgnoreReturnValue
  boolean compensate();
}
