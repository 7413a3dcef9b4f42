package dev.baton.core.apply;

import static dev.baton.protocol.Outcome.OUTCOME_SUCCEEDED;
import static dev.baton.protocol.StepKind.STEP_KIND_SIGNAL;
import static dev.baton.protocol.StepKind.STEP_KIND_UPDATE;

import com.google.protobuf.ByteString;
import dev.baton.protocol.QueuedSignal;
import dev.baton.protocol.StepKind;
import dev.baton.protocol.StepResult;

/** The result of a signal wait, which apply saves and a leader predicts. */
public final class Signals {
  private Signals() {}

  /** Returns the sequence of the signal's {@code SignalReceived} event, which orders the queue. */
  public static int getReceivedSequence(QueuedSignal signal) {
    return signal.getReceivedSequence() == 0 ? signal.getSequence() : signal.getReceivedSequence();
  }

  /** Returns the kind of the steps that can consume {@code signal}. */
  static StepKind getWaitKind(QueuedSignal signal) {
    return signal.getUpdateId().isEmpty() ? STEP_KIND_SIGNAL : STEP_KIND_UPDATE;
  }

  public static boolean isAwaitedBy(QueuedSignal signal, StepKind kind, String name) {
    return getWaitKind(signal) == kind && signal.getName().equals(name);
  }

  public static StepResult buildResult(ByteString value, QueuedSignal signal) {
    return buildResult(value, getReceivedSequence(signal)).toBuilder()
        .setUpdateId(signal.getUpdateId())
        .build();
  }

  static StepResult buildResult(ByteString value, int receivedSequence) {
    return StepResult.newBuilder()
        .setOutcome(OUTCOME_SUCCEEDED)
        .setValue(value)
        .setSignalSequence(receivedSequence)
        .build();
  }
}
