package dev.baton.core.apply;

import static dev.baton.protocol.ResultCode.RESULT_CODE_DUPLICATE;
import static dev.baton.protocol.ResultCode.RESULT_CODE_INVALID_TASK_STATE;
import static dev.baton.protocol.ResultCode.RESULT_CODE_OK;
import static dev.baton.protocol.ResultCode.RESULT_CODE_SCHEDULE_NOT_FOUND;
import static dev.baton.protocol.ResultCode.RESULT_CODE_STALE_COMMAND;
import static dev.baton.protocol.ResultCode.RESULT_CODE_TASK_NOT_FOUND;

import com.google.errorprone.annotations.FormatMethod;
import dev.baton.core.state.Task;
import dev.baton.protocol.CommandResult;
import dev.baton.protocol.ResultCode;
import java.util.Locale;

/** Builds command results. */
public final class CommandResults {
  public static final CommandResult OK = CommandResult.newBuilder().setCode(RESULT_CODE_OK).build();
  public static final CommandResult DUPLICATE =
      CommandResult.newBuilder().setCode(RESULT_CODE_DUPLICATE).build();
  static final CommandResult STALE =
      CommandResult.newBuilder().setCode(RESULT_CODE_STALE_COMMAND).build();

  private CommandResults() {}

  public static boolean isOk(CommandResult result) {
    return result.getCode() == RESULT_CODE_OK;
  }

  @FormatMethod
  public static CommandResult buildRejection(ResultCode code, String format, Object... arguments) {
    return CommandResult.newBuilder()
        .setCode(code)
        .setMessage(String.format(Locale.ROOT, format, arguments))
        .build();
  }

  public static CommandResult rejectUnknownTask(String taskId) {
    return buildRejection(
        RESULT_CODE_TASK_NOT_FOUND,
        "There is no task with id=%s, or its retention has passed.",
        taskId);
  }

  public static CommandResult rejectUnknownSchedule(String scheduleId) {
    return buildRejection(
        RESULT_CODE_SCHEDULE_NOT_FOUND, "There is no schedule with id=%s.", scheduleId);
  }

  static CommandResult rejectTaskState(String action, Task task) {
    return buildRejection(
        RESULT_CODE_INVALID_TASK_STATE,
        "Cannot %s the task with id=%s in state=%s.",
        action,
        task.getId(),
        formatConstant(task.getProgress().getState(), "TASK_STATE_"));
  }

  static String formatConstant(Enum<?> constant, String prefix) {
    return constant.name().substring(prefix.length()).toLowerCase(Locale.ROOT);
  }
}
