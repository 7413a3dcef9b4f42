package dev.baton.core.leader;

import static dev.baton.protocol.StepKind.STEP_KIND_EFFECT;
import static dev.baton.protocol.StepKind.STEP_KIND_LOCAL;
import static dev.baton.protocol.StepKind.STEP_KIND_QUERY;
import static dev.baton.protocol.StepKind.STEP_KIND_SIGNAL;
import static dev.baton.protocol.StepKind.STEP_KIND_SLEEP;
import static dev.baton.protocol.StepKind.STEP_KIND_UNSPECIFIED;
import static dev.baton.protocol.TaskState.TASK_STATE_RUNNING;
import static dev.baton.protocol.TaskState.TASK_STATE_UNSPECIFIED;

import com.google.protobuf.ByteString;
import dev.baton.core.port.EffectGateway;
import dev.baton.core.state.Task;
import dev.baton.protocol.ByteRange;
import dev.baton.protocol.LabelRules;
import dev.baton.protocol.Limits;
import dev.baton.protocol.LocalReport;
import dev.baton.protocol.ProviderRequest;
import dev.baton.protocol.ReplyHeaders;
import dev.baton.protocol.StateChanged;
import dev.baton.protocol.StepDefinition;
import dev.baton.protocol.TaskMessageRules;
import dev.baton.protocol.TaskUpdate;
import dev.baton.protocol.WaitWithdrawal;
import dev.baton.protocol.plan.Plan;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks a worker's update against the limits and the providers' configuration. */
final class UpdateValidator {
  private UpdateValidator() {}

  /** Returns why {@code update} must be refused, or null. */
  static @Nullable String findError(Task task, TaskUpdate update, EffectGateway gateway) {
    for (StepDefinition step : update.getStepsList()) {
      if (step.getName().isEmpty() || step.getNameBytes().size() > Limits.MAX_NAME_BYTES) {
        return "A step name has "
            + step.getNameBytes().size()
            + " bytes, expected 1 to "
            + Limits.MAX_NAME_BYTES
            + ".";
      }
      String error =
          hasValidRange(task, step.getRequest())
              ? findStepError(task, step, gateway)
              : "body_in_input is not the range of its body in a plan's input.";
      if (error != null) {
        return "Cannot run step \"" + step.getName() + "\": " + error;
      }
    }
    for (Map.Entry<String, String> label : update.getLabelsMap().entrySet()) {
      String error = LabelRules.findError(label.getKey(), label.getValue());
      if (error != null) {
        return error;
      }
    }
    for (WaitWithdrawal withdrawal : update.getWithdrawnWaitsList()) {
      if (withdrawal.getSignalNameBytes().size() > Limits.MAX_NAME_BYTES
          || withdrawal.getResult().getValue().size() > Limits.MAX_PAYLOAD_BYTES) {
        return "The signal of the withdrawn wait with step_index=%d exceeds a limit."
            .formatted(withdrawal.getStepIndex());
      }
    }
    for (int index = 0; index < update.getUpdateAnswersCount(); index++) {
      String error =
          findSizeError(
              "The answer to an update", update.getUpdateAnswers(index).getReply().getValue());
      if (error != null) {
        return error;
      }
    }
    if (update.hasLocalReport()) {
      String error = findReportError(update.getLocalReport());
      if (error != null) {
        return error;
      }
    }
    if (!update.hasStateChange()) {
      return null;
    }
    StateChanged change = update.getStateChange();
    return switch (change.getState()) {
      case TASK_STATE_UNSPECIFIED, TASK_STATE_RUNNING, UNRECOGNIZED ->
          "A worker cannot change a task to state=" + change.getStateValue() + ".";
      default -> findSizeError("The task's result", change.getResult());
    };
  }

  private static @Nullable String findStepError(
      Task task, StepDefinition step, EffectGateway gateway) {
    if (step.getLocal()) {
      return step.getKind() == STEP_KIND_EFFECT && !step.hasRequest() && !step.hasDurationMillis()
          ? null
          : "Only an effect without a request and a timeout can be local.";
    }
    return switch (step.getKind()) {
      case STEP_KIND_EFFECT, STEP_KIND_QUERY -> {
        String error = findSizeError("The request body", step.getRequest().getBody());
        if (error == null) {
          error = ReplyHeaders.findError(step.getRequest().getReplyHeaderNamesList());
        }
        // The server that accepted a plan had its providers, so this one is about to load them.
        boolean awaitsReload =
            gateway.getPolicy(step.getRequest().getProvider()) == null
                && task.getType().equals(Plan.TASK_TYPE);
        yield error != null || awaitsReload
            ? error
            : gateway.findRequestError(step.getRequest(), step.getKind() == STEP_KIND_EFFECT);
      }
      case STEP_KIND_LOCAL -> findSizeError("The result", step.getLocalValue());
      case STEP_KIND_SLEEP, STEP_KIND_SIGNAL, STEP_KIND_UPDATE -> null;
      case STEP_KIND_CHILD, STEP_KIND_SEND_SIGNAL ->
          TaskMessageRules.findError(step, task.getAncestorCount());
      case STEP_KIND_UNSPECIFIED, UNRECOGNIZED ->
          "This server does not know kind=" + step.getKindValue() + ".";
    };
  }

  private static @Nullable String findReportError(LocalReport report) {
    return report.getUnresolvedReasonBytes().size() > Limits.MAX_NAME_BYTES
        ? "unresolved_reason exceeds the limit of " + Limits.MAX_NAME_BYTES + " bytes."
        : findSizeError("The result of a local step", report.getResult().getValue());
  }

  private static boolean hasValidRange(Task task, ProviderRequest request) {
    ByteRange range = request.getBodyInInput();
    return !request.hasBodyInInput()
        || (task.getType().equals(Plan.TASK_TYPE)
            && range.getLength() == request.getBody().size()
            && Integer.toUnsignedLong(range.getOffset()) + range.getLength()
                <= task.getHeader().getInputBytes());
  }

  private static @Nullable String findSizeError(String description, ByteString payload) {
    return payload.size() <= Limits.MAX_PAYLOAD_BYTES
        ? null
        : description
            + " has "
            + payload.size()
            + " bytes, over the limit of "
            + Limits.MAX_PAYLOAD_BYTES
            + ".";
  }
}
