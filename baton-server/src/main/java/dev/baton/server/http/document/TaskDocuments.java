package dev.baton.server.http.document;

import dev.baton.protocol.StateChanged;
import dev.baton.protocol.TaskState;
import dev.baton.protocol.TaskSummary;
import java.io.IOException;

/** The fields that describe a task as a whole, in a listing and in its status. */
public final class TaskDocuments {
  private TaskDocuments() {}

  public static void writeSummary(JsonOutput json, TaskSummary task) throws IOException {
    json.writeStringField("id", task.getTaskId());
    json.writeStringField("type", task.getType());
    json.writeOptionalNumber("type_version", task.getTypeVersion());
    json.writeStringField("state", EnumNames.TASK_STATES.getName(task.getState()));
    json.writeNumberField("owner_epoch", task.getOwnerEpoch());
    json.writeStringField("owner_region", task.hasOwner() ? task.getOwner().getRegion() : null);
    json.writeOptionalText("owner_worker", task.getOwner().getWorkerName());
    json.writeOptionalText("parent_task_id", task.getParentTaskId());
    json.writeTextMap("labels", task.getLabelsMap());
    json.writeOptionalTime("started_at", task.getStartedAtMillis());
    json.writeOptionalTime("finished_at", task.getFinishedAtMillis());
    if (task.getEarlierRunCount() > 0) {
      json.writeNumberField("run", task.getEarlierRunCount() + 1);
      json.writeStringField("previous_run_id", task.getPreviousRunId());
    }
    if (task.getHeld()) {
      json.writeBooleanField("held", true);
    }
  }

  public static boolean isActive(TaskSummary task) {
    return task.getState() == TaskState.TASK_STATE_RUNNING
        || task.getState() == TaskState.TASK_STATE_COMPENSATING;
  }

  static String describeReason(TaskSummary task, StateChanged lastChange) {
    if (isActive(task) && !task.hasOwner()) {
      return "Waiting for a worker: no worker offers type="
          + task.getType()
          + (task.getTypeVersion() == 0 ? "" : " type_version=" + task.getTypeVersion());
    }
    return lastChange.getReason();
  }
}
