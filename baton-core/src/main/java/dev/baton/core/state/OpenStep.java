package dev.baton.core.state;

import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_ACCEPTED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_DECLINED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_DECLINED_STORED;
import static dev.baton.protocol.AttemptStatus.ATTEMPT_STATUS_SUCCEEDED;
import static dev.baton.protocol.Outcome.OUTCOME_DECLINED;
import static dev.baton.protocol.Outcome.OUTCOME_SUCCEEDED;
import static dev.baton.protocol.StepKind.STEP_KIND_EFFECT;
import static dev.baton.protocol.StepKind.STEP_KIND_QUERY;
import static dev.baton.protocol.StepState.STEP_STATE_ACCEPTED;
import static dev.baton.protocol.StepState.STEP_STATE_PENDING;
import static dev.baton.protocol.StepState.STEP_STATE_UNRESOLVED;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.baton.protocol.AttemptId;
import dev.baton.protocol.EffectSummary;
import dev.baton.protocol.OpenStepRecord;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.ReportAttempt;
import dev.baton.protocol.ResendEffect;
import dev.baton.protocol.SendPolicy;
import dev.baton.protocol.StepId;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.StepResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A step that has not completed. It changes through {@link StepTable}. */
public final class OpenStep extends IntrusiveSet.Element {
  /** How long a call may wait or be retried before it is listed as unresolved. */
  private static final long LISTING_DELAY_MILLIS = 60_000;

  /** How long an effect may wait for the outcome that its provider has announced. */
  private static final long ACCEPTED_LISTING_DELAY_MILLIS = 600_000;

  private final Task task;
  private final int index;
  OpenStepRecord record;
  TimerQueue.@Nullable Timer timer;

  /** Whether {@code Keyspace.LIVE} has a key for this step, and whether its value is current. */
  boolean isStored;

  boolean isSaved;

  /** Derived from the record and the log time by {@link StepTable}. */
  boolean isListed;

  OpenStep(Task task, OpenStepRecord record) {
    this.task = task;
    index = record.getStepIndex();
    this.record = record;
  }

  public static boolean isCallKind(StepKind kind) {
    return kind == STEP_KIND_EFFECT || kind == STEP_KIND_QUERY;
  }

  public Task getTask() {
    return task;
  }

  public OpenStepRecord getRecord() {
    return record;
  }

  public int getIndex() {
    return index;
  }

  public StepId buildId() {
    return task.buildStepId(getIndex());
  }

  /** Returns whether a gateway sends this step. */
  public boolean isCall() {
    return isCallKind(record.getKind()) && !record.getLocal();
  }

  public boolean hasOpenPermit() {
    return record.getOpenPermitTerm() != 0;
  }

  public boolean mayHaveApplied() {
    return record.getUncertainAttemptsCount() > 0;
  }

  /** Returns whether {@code resend} has been applied before. */
  public boolean isRepeatedResend(ResendEffect resend) {

    return record.hasResentAfterAttempt() && resend.getAttempt() <= record.getResentAfterAttempt();
  }

  /** Returns whether the step is in the listing of unresolved effects. */
  public boolean isListed() {
    return isListed;
  }

  /**
   * Returns the log time from which a query or an accepted effect is listed, or else {@link
   * Long#MAX_VALUE}. Such a step keeps its state, which decides whether it is resent.
   */
  long getOverdueMillis() {
    if (record.getKind() == STEP_KIND_QUERY) {
      // The first attempt may take longer than the listing delay.
      return record.getAttemptCount() == 1 && hasOpenPermit()
          ? Long.MAX_VALUE
          : getListingDeadlineMillis();
    }
    return record.getState() == STEP_STATE_ACCEPTED
        ? record.getUncertainSinceMillis() + ACCEPTED_LISTING_DELAY_MILLIS
        : Long.MAX_VALUE;
  }

  public long getListingDeadlineMillis() {
    return record.getScheduledAtMillis() + LISTING_DELAY_MILLIS;
  }

  /**
   * Returns the time from which another attempt under {@code policy} could apply the effect a
   * second time. This is the at-most-once rule.
   */
  public long getResendDeadlineMillis(SendPolicy policy) {
    if (!mayHaveApplied()) {
      return Long.MAX_VALUE;
    }
    long windowMillis =
        Math.min(policy.getResendWindowMillis(), getFirstPolicy(policy).getResendWindowMillis());
    boolean isDeduplicated =
        windowMillis > 0
            && policy.getEndpointFingerprint() == getFirstPolicy(policy).getEndpointFingerprint();
    return isDeduplicated ? record.getUncertainSinceMillis() + windowMillis : 0;
  }

  /** An attempt that was lost with the log is taken to have had the current policy. */
  public SendPolicy getFirstPolicy(SendPolicy currentPolicy) {
    return record.hasPolicy() ? record.getPolicy() : currentPolicy;
  }

  public boolean allowsAttempt(SendPolicy policy, long nowMillis) {
    return !hasOpenPermit() && allowsAttemptAfterPermit(policy, nowMillis);
  }

  /** Like {@link #allowsAttempt}, once the open permit has expired. */
  public boolean allowsAttemptAfterPermit(SendPolicy policy, long nowMillis) {
    return record.getState() != STEP_STATE_ACCEPTED && nowMillis < getResendDeadlineMillis(policy);
  }

  /** Returns the result with which {@code report} completes this step, or null if it does not. */
  public @Nullable StepResult findFinalResult(ReportAttempt report) {
    Outcome outcome =
        switch (report.getResult().getStatus()) {
          case ATTEMPT_STATUS_SUCCEEDED -> OUTCOME_SUCCEEDED;
          case ATTEMPT_STATUS_ACCEPTED ->
              record.getKind() == STEP_KIND_QUERY ? OUTCOME_SUCCEEDED : null;
          default -> isFinalDecline(report, listUncertainAttempts()) ? OUTCOME_DECLINED : null;
        };
    return outcome == null
        ? null
        : StepResult.newBuilder()
            .setOutcome(outcome)
            .setResponse(report.getResult().getResponse())
            .build();
  }

  /** Returns the step's entry in a listing, without regard to {@link DataLosses}. */
  EffectSummary buildListingEntry() {
    String reason = record.getReason().isEmpty() ? "provider_unavailable" : record.getReason();
    if (record.getState() == STEP_STATE_UNRESOLVED) {
      return buildSummary().toBuilder().setReason(reason).build();
    }
    return buildSummary().toBuilder()
        .setReason(record.getState() == STEP_STATE_ACCEPTED ? "outcome_overdue" : reason)
        .setListedAtMillis(getOverdueMillis() + record.getCalendarOffsetMillis())
        .build();
  }

  public EffectSummary buildSummary() {
    EffectSummary.Builder summary = EffectSummary.newBuilder();
    if (record.hasResentAfterAttempt()) {
      summary.setResentAfterAttempt(record.getResentAfterAttempt());
    }
    return summary
        .setStep(buildId())
        .setStepName(record.getName())
        .setProvider(record.getProvider())
        .setEffectKey(record.getEffectKey())
        .setReason(record.getReason())
        .setListedAtMillis(record.getListedAtMillis())
        .setAttemptCount(record.getAttemptCount())
        .setLastStatusCode(record.getLastStatusCode())
        .setCursor(ByteString.copyFrom(encodeListingKey()))
        .build();
  }

  byte[] encodeKey() {
    return StateKeys.encodeOpenStepKey(task.getInstance(), index);
  }

  byte[] encodeListingKey() {
    return StateKeys.encodeConflictKey(task.getInstance(), getIndex());
  }

  /** Returns when the step next needs a timer, or {@link Long#MAX_VALUE} for never. */
  public long getTimerMillis() {
    long dueAtMillis = record.hasDueAtMillis() ? record.getDueAtMillis() : Long.MAX_VALUE;
    if (record.getDeferralAtMillis() != 0) {
      dueAtMillis = Math.min(dueAtMillis, record.getDeferralAtMillis());
    }
    boolean awaitsListing =
        record.getKind() == STEP_KIND_EFFECT
            && !hasOpenPermit()
            && record.getState() == STEP_STATE_PENDING;
    return awaitsListing ? Math.min(dueAtMillis, getListingDeadlineMillis()) : dueAtMillis;
  }

  public List<Integer> listUncertainAttempts() {
    return Lists.transform(record.getUncertainAttemptsList(), AttemptId::getAttempt);
  }

  /** Returns whether {@code report} is a decline that no other attempt can have overridden. */
  public static boolean isFinalDecline(ReportAttempt report, List<Integer> uncertainAttempts) {
    return switch (report.getResult().getStatus()) {
      case ATTEMPT_STATUS_DECLINED_STORED -> true;
      case ATTEMPT_STATUS_DECLINED ->
          uncertainAttempts.stream().allMatch(attempt -> attempt == report.getAttempt());
      default -> false;
    };
  }
}
