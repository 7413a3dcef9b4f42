package dev.baton.core.apply;

import static java.util.Objects.requireNonNullElse;

import dev.baton.protocol.AttemptResult;
import dev.baton.protocol.AttemptStatus;
import dev.baton.protocol.ReportAttempt;
import dev.baton.protocol.wire.Slice;
import dev.baton.protocol.wire.WireReader;

/** A {@link ReportAttempt} in a log entry, with the fields that a final result needs. */
final class ReportView implements CommandView {
  private final Slice bytes;

  StepKey step = StepKey.EMPTY;
  int attempt;
  AttemptStatus status = AttemptStatus.ATTEMPT_STATUS_UNKNOWN;

  /** A serialized ProviderResponse. */
  Slice response = Slice.EMPTY;

  boolean isSpeculative;
  long receivedAtMillis;

  ReportView(Slice bytes) {
    this.bytes = bytes;
    for (var field = new WireReader(bytes); field.readField(); ) {
      switch (field.getFieldNumber()) {
        case ReportAttempt.STEP_FIELD_NUMBER -> step = StepKey.readKey(field.openMessage());
        case ReportAttempt.ATTEMPT_FIELD_NUMBER -> attempt = field.getInt();
        case ReportAttempt.RESULT_FIELD_NUMBER -> readResult(field.openMessage());
        case ReportAttempt.SPECULATIVE_FIELD_NUMBER -> isSpeculative = field.getBoolean();
        case ReportAttempt.RECEIVED_AT_MILLIS_FIELD_NUMBER -> receivedAtMillis = field.getLong();
        default -> {}
      }
    }
  }

  ReportAttempt parseMessage() {
    return bytes.parseMessage(ReportAttempt.parser());
  }

  private void readResult(WireReader field) {
    while (field.readField()) {
      switch (field.getFieldNumber()) {
        case AttemptResult.STATUS_FIELD_NUMBER ->
            status =
                requireNonNullElse(
                    AttemptStatus.forNumber(field.getInt()), AttemptStatus.UNRECOGNIZED);
        case AttemptResult.RESPONSE_FIELD_NUMBER -> response = field.getSlice();
        default -> {}
      }
    }
  }
}
