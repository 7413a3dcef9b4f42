package dev.baton.harness.check;

/**
 * What one fault did to calls.
 *
 * @param reconciledCount exposed calls that got their outcome without an operator
 * @param operatorCount exposed calls that only an operator could decide
 * @param unresolvedCount exposed calls that had neither at the end of the run
 * @param resolvedNanos when the last exposed call was resolved and its successors had been sent
 * @param affectedRequestCount the requests that arrived at a provider during its fault
 */
public record FaultEffects(
    int reconciledCount,
    int operatorCount,
    int unresolvedCount,
    long resolvedNanos,
    int affectedRequestCount) {
  static final FaultEffects NONE = new FaultEffects(0, 0, 0, Times.BEFORE_RUN, 0);

  FaultEffects add(FaultEffects other) {
    return new FaultEffects(
        reconciledCount + other.reconciledCount,
        operatorCount + other.operatorCount,
        unresolvedCount + other.unresolvedCount,
        Math.max(resolvedNanos, other.resolvedNanos),
        affectedRequestCount + other.affectedRequestCount);
  }
}
