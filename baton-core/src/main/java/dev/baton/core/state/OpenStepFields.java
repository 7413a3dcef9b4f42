package dev.baton.core.state;

import static java.util.Objects.requireNonNull;

import dev.baton.protocol.OpenStepRecord;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.StepState;
import dev.baton.protocol.wire.Slice;
import dev.baton.protocol.wire.WireReader;

/**
 * The fields of a serialized {@link OpenStepRecord} that frequent commands need, and the deadlines
 * that follow from them.
 */
final class OpenStepFields {
  /** How long a call may wait or be retried before it is listed as unresolved. */
  private static final long LISTING_DELAY_MILLIS = 60_000;

  /** How long an effect may wait for the outcome that its provider has announced. */
  private static final long ACCEPTED_LISTING_DELAY_MILLIS = 600_000;

  private static final Slice LOST_ATTEMPT = Slice.encodeMessage(DataLosses.LOST_ATTEMPT);

  static final OpenStepFields EMPTY = new OpenStepFields(Slice.EMPTY);

  StepKind kind = StepKind.STEP_KIND_UNSPECIFIED;
  StepState state = StepState.STEP_STATE_UNSPECIFIED;
  long scheduledAtMillis;

  /** {@link Long#MAX_VALUE} if it is absent. */
  long dueAtMillis = Long.MAX_VALUE;

  long deferralAtMillis;
  long openPermitTerm;
  long uncertainSinceMillis;
  int attemptCount;
  int uncertainAttemptCount;
  boolean hasLostAttempt;
  boolean hasResentAfterAttempt;
  boolean isLocal;

  OpenStepFields(Slice record) {
    for (var field = new WireReader(record); field.readField(); ) {
      switch (field.getFieldNumber()) {
        case OpenStepRecord.KIND_FIELD_NUMBER ->
            kind = requireNonNull(StepKind.forNumber(field.getInt()));
        case OpenStepRecord.STATE_FIELD_NUMBER ->
            state = requireNonNull(StepState.forNumber(field.getInt()));
        case OpenStepRecord.SCHEDULED_AT_MILLIS_FIELD_NUMBER -> scheduledAtMillis = field.getLong();
        case OpenStepRecord.DUE_AT_MILLIS_FIELD_NUMBER -> dueAtMillis = field.getLong();
        case OpenStepRecord.DEFERRAL_AT_MILLIS_FIELD_NUMBER -> deferralAtMillis = field.getLong();
        case OpenStepRecord.OPEN_PERMIT_TERM_FIELD_NUMBER -> openPermitTerm = field.getLong();
        case OpenStepRecord.UNCERTAIN_SINCE_MILLIS_FIELD_NUMBER ->
            uncertainSinceMillis = field.getLong();
        case OpenStepRecord.ATTEMPT_COUNT_FIELD_NUMBER -> attemptCount = field.getInt();
        case OpenStepRecord.UNCERTAIN_ATTEMPTS_FIELD_NUMBER -> {
          uncertainAttemptCount++;
          hasLostAttempt |= field.getSlice().hasSameBytes(LOST_ATTEMPT);
        }
        case OpenStepRecord.RESENT_AFTER_ATTEMPT_FIELD_NUMBER -> hasResentAfterAttempt = true;
        case OpenStepRecord.LOCAL_FIELD_NUMBER -> isLocal = field.getBoolean();
        default -> {}
      }
    }
  }

  long getListingDeadlineMillis() {
    return scheduledAtMillis + LISTING_DELAY_MILLIS;
  }

  /**
   * Returns the log time from which a query or an accepted effect is listed, or else {@link
   * Long#MAX_VALUE}. Such a step keeps its state, which decides whether it is resent.
   */
  long getOverdueMillis() {
    if (kind == StepKind.STEP_KIND_QUERY) {
      // The first attempt may take longer than the listing delay.
      return attemptCount == 1 && openPermitTerm != 0 ? Long.MAX_VALUE : getListingDeadlineMillis();
    }
    return state == StepState.STEP_STATE_ACCEPTED
        ? uncertainSinceMillis + ACCEPTED_LISTING_DELAY_MILLIS
        : Long.MAX_VALUE;
  }

  long getTimerMillis() {
    long timerMillis =
        deferralAtMillis == 0 ? dueAtMillis : Math.min(dueAtMillis, deferralAtMillis);
    boolean awaitsListing =
        kind == StepKind.STEP_KIND_EFFECT
            && openPermitTerm == 0
            && state == StepState.STEP_STATE_PENDING;
    return awaitsListing ? Math.min(timerMillis, getListingDeadlineMillis()) : timerMillis;
  }
}
