// The actions on one task. Each dialog shows what its action will change.

import { openActionDialog, openDialog } from "./action-dialog.js";
import { encodePath, postJson, putJsonText } from "./api.js";
import {
  createBadge,
  createButton,
  createElement,
  createField,
  createProperties,
  createSelect,
  formatCount,
  formatLabels,
  updateChildren,
} from "./dom.js";
import { createPreviewTable } from "./paged-table.js";
import { openReleaseDialog } from "./release.js";
import { isPermitted } from "./session.js";
import { formatRequest, renderResult, renderStepState } from "./timeline.js";
import { openUpdateDialog } from "./update.js";

const ACTIONS = [
  {
    label: "Signal task",
    operationId: "signalTask",
    states: ["running", "suspended", "compensating"],
    openDialog: openSignalDialog,
  },
  {
    label: "Update task",
    operationId: "updateTask",
    states: ["running"],
    openDialog: openUpdateDialog,
  },
  {
    label: "Cancel task",
    operationId: "cancelTask",
    states: ["running", "suspended"],
    openDialog: openCancelDialog,
  },
  {
    label: "Retry task",
    operationId: "retryTask",
    states: ["suspended", "compensation_failed"],
    openDialog: openRetryDialog,
  },
  {
    label: "Reset task",
    operationId: "resetTask",
    states: ["suspended"],
    openDialog: openResetDialog,
  },
  {
    label: "Release task",
    operationId: "releaseTask",
    states: ["running", "suspended", "compensating", "compensation_failed"],
    isApplicable: (task) => task.held === true,
    openDialog: openReleaseDialog,
  },
  {
    label: "Skip compensation",
    operationId: "skipCompensation",
    states: ["compensating", "compensation_failed"],
    openDialog: openSkipDialog,
  },
  {
    label: "Terminate task",
    operationId: "terminateTask",
    states: ["running", "suspended", "compensating", "compensation_failed"],
    openDialog: openTerminateDialog,
  },
  {
    label: "Delete payloads",
    operationId: "deletePayloads",
    states: ["completed", "failed", "cancelled"],
    openDialog: openDeletionDialog,
  },
];
const PREVIEW_COLUMNS = {
  Step: (step) => step.name,
  Action: formatRequest,
  State: (step) => renderResult(step.result) ?? renderStepState(step),
};

/** A button outlives a refresh, so it calls `getTask` for the latest status. */
export function createActionButtons(getTask) {
  return ACTIONS.filter(
    ({ operationId, states, isApplicable = () => true }) =>
      isPermitted(operationId) && states.includes(getTask().state) && isApplicable(getTask()),
  ).map((action) => createButton(action.label, () => action.openDialog(getTask())));
}

const postAction = (task, action, body) => postJson(encodePath`v1/tasks/${task.id}/${action}`, body);
const listCurrentSteps = (task) => task.steps.filter((step) => !step.discarded);

function renderTask(task, extraProperties) {
  return createProperties({
    State: createBadge(task.state),
    Type: task.type,
    Labels: formatLabels(task.labels),
    ...extraProperties,
  });
}

function renderSteps(heading, steps) {
  return steps.length > 0 && createPreviewTable(heading, steps, PREVIEW_COLUMNS);
}

function renderAppliedEffects(task) {
  const effects = listCurrentSteps(task).filter(
    (step) => step.effect_key && (!step.result || step.result.outcome === "succeeded"),
  );
  return [renderTask(task), renderSteps("Effects that have succeeded or are open", effects)];
}

function openCancelDialog(task) {
  openActionDialog({
    title: `Cancel task ${task.id}`,
    description:
      "The task stops, waits for its open effects, and runs its compensations. " +
      (task.state === "suspended" ? "A suspended task does that only after a retry. " : "") +
      "This cannot be undone.",
    fields: renderAppliedEffects(task),
    submit: (values) => postAction(task, "cancel", values),
  });
}

function openRetryDialog(task) {
  openActionDialog({
    title: `Retry task ${task.id}`,
    description: "The task's code runs again. Completed steps are not repeated.",
    submit: (values) => postAction(task, "retry", values),
  });
}

function openTerminateDialog(task) {
  openActionDialog({
    title: `Terminate task ${task.id}`,
    description:
      "The task fails at once. No further compensation runs, so its effects stay applied. " +
      "This cannot be undone.",
    fields: renderAppliedEffects(task),
    submit: (values) => postAction(task, "terminate", values),
  });
}

function openResetDialog(task) {
  const steps = listCurrentSteps(task);
  const preview = createElement("div");
  const onchange = ({ target }) => {
    const firstIndex = steps.findIndex((step) => step.name === target.value);
    updateChildren(
      preview,
      firstIndex >= 0 && renderSteps("Steps to discard", steps.slice(firstIndex)),
    );
  };
  const options = new Map([["", "Select…"], ...steps.map(({ name }) => [name, name])]);
  openActionDialog({
    title: `Reset task ${task.id}`,
    description:
      "The task discards a step and all later ones, and resumes. This cannot be undone. " +
      "It is refused if one of them is an effect that may have been sent.",
    fields: [
      createField(
        "First step to discard",
        createSelect({ name: "step", required: true, onchange }, options),
      ),
      preview,
      createField(
        "Also discard the signals that these steps consumed",
        createElement("input", { name: "discard_signals", type: "checkbox" }),
      ),
    ],
    submit: (values) =>
      postAction(task, "reset", { ...values, discard_signals: "discard_signals" in values }),
  });
}

/** A task that an older SDK has stopped, or that still compensates, names no steps itself. */
function listUncompensatedNames(task) {
  const latestAttempts = new Map(
    task.steps.filter((step) => step.compensated_step).map((step) => [step.compensated_step, step]),
  );
  const failedNames = [...latestAttempts]
    .filter(([, step]) => step.result && step.result.outcome !== "succeeded")
    .map(([name]) => name);
  return task.uncompensated_steps ?? failedNames;
}

function openSkipDialog(task) {
  const names = listUncompensatedNames(task);
  const options = new Map([["", "Select…"], ...names.map((name) => [name, name])]);
  openActionDialog({
    title: `Skip a compensation of task ${task.id}`,
    description:
      "The failed compensation counts as done by hand, and is never sent again. " +
      "No other compensation is retried. This cannot be undone.",
    fields: [
      renderTask(task),
      createField("Step that was reversed", createSelect({ name: "step", required: true }, options)),
    ],
    submit: ({ step, reason }) =>
      postJson(encodePath`v1/tasks/${task.id}/compensations/${step}/skip`, { reason }),
  });
}

function openDeletionDialog(task) {
  openActionDialog({
    title: `Delete the payloads of task ${task.id}`,
    description:
      "The task's input, result, labels and history are deleted, and it is no longer found. " +
      "Its ID stays remembered. This cannot be undone.",
    fields: renderTask(task, { "Steps to delete": formatCount(task.steps.length) }),
    submit: async (values) => {
      await postAction(task, "delete-payloads", values);
      location.hash = "#tasks";
    },
  });
}

function openSignalDialog(task) {
  const waits = task.steps.filter((step) => step.kind === "signal" && step.state === "pending");
  openDialog({
    title: `Signal task ${task.id}`,
    description: "A signal is kept until the task waits for it, and cannot be withdrawn.",
    fields: [
      renderSteps("Steps that wait for a signal", waits),
      createField(
        "Signal name",
        createElement("input", { name: "signal", required: true, value: waits[0]?.signal ?? "" }),
      ),
      createField(
        "Signal ID, if the task receives several signals with this name",
        createElement("input", { name: "signal_id" }),
      ),
      createField(
        "Value, as JSON",
        createElement("textarea", { name: "value", rows: 4, required: true }),
      ),
    ],
    submit: (values) => sendSignal(task.id, values),
  });
}

async function sendSignal(taskId, { signal, signal_id, value }) {
  const path =
    encodePath`v1/tasks/${taskId}/signals/${signal}` + (signal_id && encodePath`/${signal_id}`);
  const response = await putJsonText(path, value);
  if (response.status !== 201) {
    throw new Error("This signal was already saved. Only a new signal ID would queue a second one.");
  }
}
