package dev.baton.core.apply;

import dev.baton.protocol.FireTimer;
import dev.baton.protocol.wire.WireReader;

/** A {@link FireTimer} in a log entry. */
final class TimerView implements CommandView {
  StepKey step = StepKey.EMPTY;
  boolean isSpeculative;

  TimerView(WireReader field) {
    while (field.readField()) {
      switch (field.getFieldNumber()) {
        case FireTimer.STEP_FIELD_NUMBER -> step = StepKey.readKey(field.openMessage());
        case FireTimer.SPECULATIVE_FIELD_NUMBER -> isSpeculative = field.getBoolean();
        default -> {}
      }
    }
  }
}
