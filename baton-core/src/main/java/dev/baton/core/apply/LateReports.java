package dev.baton.core.apply;

import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_ACCEPTED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_DECLINED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_DECLINED_STORED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_UNKNOWN;
import static dev.baton.protocol.Outcome.OUTCOME_NOT_APPLIED;
import static dev.baton.protocol.Outcome.OUTCOME_SUCCEEDED;

import dev.baton.protocol.AttemptResult;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.ReportAttempt;
import org.jspecify.annotations.Nullable;

/** Compares a gateway's report with the saved outcome of an effect that has completed. */
public final class LateReports {
  // The reasons of a conflict.
  public static final String SUCCESS = "late_success";
  public static final String DECLINE = "late_decline";
  public static final String ACCEPTANCE = "late_acceptance";

  public static final String DUPLICATE = "duplicate_success";

  private LateReports() {}

  static EffectSummary removeSettledAttempt(EffectSummary saved, ReportAttempt report) {
    AttemptResult result = report.getResult();
    boolean mayHaveApplied =
        indicatesSuccess(result) || result.getStatus() == ATTEMPT_STATUS_ACCEPTED;
    // An attempt that supports a saved success stays, so that no other attempt's decline is final.
    if (mayHaveApplied
        ? saved.getSavedOutcome() == OUTCOME_SUCCEEDED
        : result.getStatus() == ATTEMPT_STATUS_UNKNOWN) {
      return saved;
    }
    return saved.toBuilder()
        .clearUncertainAttempts()
        .addAllUncertainAttempts(
            saved.getUncertainAttemptsList().stream()
                .filter(attempt -> attempt != report.getAttempt())
                .toList())
        .setHasProvisionalDecline(
            result.getStatus() == ATTEMPT_STATUS_DECLINED || saved.getHasProvisionalDecline())
        .build();
  }

  /** Returns null if nothing contradicts {@code saved}, which must reflect {@code report}. */
  static @Nullable String findConflictReason(EffectSummary saved, ReportAttempt report) {
    AttemptResult result = report.getResult();
    if (saved.getSavedOutcome() == OUTCOME_SUCCEEDED) {
      if (isSecondSuccess(saved, report)) {
        return DUPLICATE;
      }
      boolean isDeclined =
          result.getStatus() == ATTEMPT_STATUS_DECLINED_STORED
              || (saved.getHasProvisionalDecline() && saved.getUncertainAttemptsCount() == 0);
      // The provider's own success of a resent effect is not contradicted by another attempt's
      // decline.
      boolean isProvidersSuccess =
          saved.hasResentAfterAttempt() && !saved.getIsResolvedExternally();
      return isDeclined && !isProvidersSuccess ? DECLINE : null;
    }
    if (indicatesSuccess(result)) {
      return SUCCESS;
    }
    // A webhook's decline can overtake the acceptance that announces it.
    return result.getStatus() == ATTEMPT_STATUS_ACCEPTED
            && saved.getSavedOutcome() == OUTCOME_NOT_APPLIED
        ? ACCEPTANCE
        : null;
  }

  /** Attempts that Baton itself has repeated are deduplicated, so only a resend applies twice. */
  private static boolean isSecondSuccess(EffectSummary saved, ReportAttempt report) {
    AttemptResult result = report.getResult();
    return saved.hasResentAfterAttempt()
        && (indicatesSuccess(result) || result.getStatus() == ATTEMPT_STATUS_ACCEPTED)
        && report.getAttempt() != saved.getSuccessfulAttempt()
        && Math.min(report.getAttempt(), saved.getSuccessfulAttempt())
            <= saved.getResentAfterAttempt();
  }

  /**
   * A completed step's reply is not fetched again, so one that is unreadable counts by its code.
   */
  private static boolean indicatesSuccess(AttemptResult result) {
    return result.getStatus() == ATTEMPT_STATUS_SUCCEEDED
        || (result.getStatus() == ATTEMPT_STATUS_UNKNOWN
            && result.getResponse().getStatusCode() / 100 == 2);
  }
}
