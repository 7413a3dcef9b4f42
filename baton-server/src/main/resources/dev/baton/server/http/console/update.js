// Sends an update to a task, and shows the task's answer.

import { openDialog } from "./action-dialog.js";
import { encodePath, parseJson, putJsonText } from "./api.js";
import { createElement, createField } from "./dom.js";

export function openUpdateDialog(task) {
  const wait = task.steps.find((step) => step.kind === "update" && step.state === "pending");
  const createInput = (name, value) => createElement("input", { name, required: true, value });
  openDialog({
    title: `Update task ${task.id}`,
    description: "The task answers the update. The same update ID gets the same answer again.",
    fields: [
      createField("Update name", createInput("update", wait?.update ?? "")),
      createField("Update ID", createInput("update_id", `console-${Date.now()}`)),
      createField(
        "Value, as JSON",
        createElement("textarea", { name: "value", rows: 4, required: true }),
      ),
    ],
    submit: (values) => sendUpdate(task.id, values),
  });
}

/** The task's page then shows the answer at the step that has received the update. */
async function sendUpdate(taskId, { update, update_id, value }) {
  const path = encodePath`v1/tasks/${taskId}/updates/${update}/${update_id}`;
  const response = await putJsonText(path, value);
  if (parseJson(response.text).state === "pending") {
    throw new Error("The update is saved and has no answer yet. Confirm again to wait for it.");
  }
}
