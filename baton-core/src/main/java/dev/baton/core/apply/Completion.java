package dev.baton.core.apply;

import dev.baton.protocol.Attribution;
import dev.baton.protocol.Outcome;
import dev.baton.protocol.ProviderResponse;
import dev.baton.protocol.StepCompleted;
import dev.baton.protocol.StepResult;
import dev.baton.protocol.wire.Slice;
import dev.baton.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The result of a step, which is about to become a {@link StepCompleted} event. A provider's reply
 * stays serialized in its log entry, so an instance must not outlast its command.
 */
public final class Completion {
  private static final StepResult SUCCEEDED_RESULT =
      StepResult.newBuilder().setOutcome(Outcome.OUTCOME_SUCCEEDED).build();
  private static final StepResult DECLINED_RESULT =
      StepResult.newBuilder().setOutcome(Outcome.OUTCOME_DECLINED).build();

  /** Lacks the reply if {@link #response} has it. */
  private final StepResult result;

  private final @Nullable Slice response;
  private final boolean isSpeculative;

  /** Set when an operator or a webhook supplied the outcome. */
  final @Nullable Attribution attribution;

  private Completion(
      StepResult result,
      @Nullable Slice response,
      boolean isSpeculative,
      @Nullable Attribution attribution) {
    this.result = result;
    this.response = response;
    this.isSpeculative = isSpeculative;
    this.attribution = attribution;
  }

  Completion(StepResult result, @Nullable Attribution attribution) {
    this(result, null, /* isSpeculative= */ false, attribution);
  }

  Completion(StepResult result) {
    this(result, null);
  }

  /** {@code outcome} is a success or a decline. */
  Completion(Outcome outcome, ReportView report) {
    this(
        outcome == Outcome.OUTCOME_SUCCEEDED ? SUCCEEDED_RESULT : DECLINED_RESULT,
        report.response,
        report.isSpeculative,
        null);
  }

  /** Returns whether the leader has shown the task's owner exactly this result. */
  public boolean isSpeculative() {
    return isSpeculative;
  }

  /** Returns a result whose {@code response} may be missing. */
  public StepResult getOutline() {
    return result;
  }

  /** It may cost a parse. */
  public StepResult buildResult() {
    return response == null
        ? result
        : result.toBuilder().setResponse(response.parseMessage(ProviderResponse.parser())).build();
  }

  /** Returns an upper bound of the reply's size. */
  int getMaxReplyBytes() {
    return response == null ? result.getSerializedSize() : response.getLength();
  }

  /** Returns the event that {@link #writeFields} serializes. */
  public StepCompleted buildEvent(int stepIndex, int attemptCount) {
    var writer = new WireWriter();
    writeFields(writer, stepIndex, attemptCount);
    return writer.getSlice().parseMessage(StepCompleted.parser());
  }

  /** Writes the fields of a {@link StepCompleted}. */
  void writeFields(WireWriter writer, int stepIndex, int attemptCount) {
    writer.writeInt(StepCompleted.STEP_INDEX_FIELD_NUMBER, stepIndex);
    if (response == null) {
      writer.writeMessage(StepCompleted.RESULT_FIELD_NUMBER, result);
    } else {
      int startOffset = writer.startMessage(StepCompleted.RESULT_FIELD_NUMBER);
      writer
          .writeInt(StepResult.OUTCOME_FIELD_NUMBER, result.getOutcomeValue())
          .writeMessage(StepResult.RESPONSE_FIELD_NUMBER, response)
          .finishMessage(startOffset);
    }
    writer.writeInt(StepCompleted.ATTEMPT_COUNT_FIELD_NUMBER, attemptCount);
    if (attribution != null) {
      writer.writeMessage(StepCompleted.ATTRIBUTION_FIELD_NUMBER, attribution);
    }
  }
}
