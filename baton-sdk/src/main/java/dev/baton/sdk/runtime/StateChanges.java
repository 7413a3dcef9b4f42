package dev.baton.sdk.runtime;

import com.google.common.base.Ascii;
import dev.baton.protocol.StateChanged;
import dev.baton.protocol.TaskState;

/** Creates the state changes that a worker reports. */
final class StateChanges {
  private static final int MAX_REASON_LENGTH = 2_000;

  private StateChanges() {}

  static StateChanged createChange(TaskState state, String reason) {
    return StateChanged.newBuilder()
        .setState(state)
        .setReason(Ascii.truncate(reason, MAX_REASON_LENGTH, "..."))
        .build();
  }
}
