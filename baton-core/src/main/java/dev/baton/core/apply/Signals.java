package dev.baton.core.apply;

import static dev.baton.protocol.Outcome.OUTCOME_SUCCEEDED;

import com.google.protobuf.ByteString;
import dev.baton.protocol.QueuedSignal;
import dev.baton.protocol.StepResult;

/** The result of a signal wait, which apply saves and a leader predicts. */
public final class Signals {
  private Signals() {}

  /** Returns the sequence of the signal's {@code SignalReceived} event, which orders the queue. */
  public static int getReceivedSequence(QueuedSignal signal) {
    return signal.getReceivedSequence() == 0 ? signal.getSequence() : signal.getReceivedSequence();
  }

  public static StepResult buildResult(ByteString value, int receivedSequence) {
    return StepResult.newBuilder()
        .setOutcome(OUTCOME_SUCCEEDED)
        .setValue(value)
        .setSignalSequence(receivedSequence)
        .build();
  }
}
