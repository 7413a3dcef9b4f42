package dev.baton.protocol;

import com.google.protobuf.ByteString;

/** The rules for clients' updates that servers and workers share. */
public final class UpdateRules {
  public static final int MAX_UPDATE_COUNT = 10_000;

  /** Each update can add a step, so these two leave a task the capacity to finish. */
  public static final int MAX_STEP_COUNT = Limits.MAX_STEP_COUNT - 1_000;

  public static final int MAX_HISTORY_BYTES = Limits.MAX_HISTORY_BYTES - (16 << 20);

  public static final UpdateReply UNANSWERED =
      buildRejection("The task has continued without answering the update.");

  /** The reply to every update that has no other when its task compensates or ends. */
  public static final UpdateReply TASK_ENDED =
      buildRejection("The task has ended without answering the update.");

  public static final UpdateReply NOT_AWAITED =
      buildRejection("The task no longer waits for an update of this name.");

  private UpdateRules() {}

  public static UpdateReply buildRejection(String reason) {
    return UpdateReply.newBuilder()
        .setRejected(true)
        .setValue(ByteString.copyFromUtf8(reason))
        .build();
  }

  /** Returns the value with which a {@link StopPage} announces the answer to this update. */
  public static int computeAnswerSlot(String taskId, String name, String updateId) {
    return TaskHash.computeSlot(taskId + "/" + name + "/" + updateId);
  }

  public static int computeAnswerSlot(SignalTask update) {
    return computeAnswerSlot(update.getTaskId(), update.getName(), update.getSignalId());
  }
}
