// One task: its status, steps, actions and timeline.

import { openActionDialog } from "./action-dialog.js";
import { encodePath, getEvents, getJson, postJson } from "./api.js";
import {
  createBadge,
  createButton,
  createEffectLink,
  createElement,
  createProperties,
  createTime,
  createToolbar,
  updateChildren,
} from "./dom.js";
import { PagedTable } from "./paged-table.js";
import { createResolveButton, describeStep } from "./resolution.js";
import { formatLabels } from "./task-list.js";
import { Timeline, formatRequest, renderResult, renderStepState } from "./timeline.js";

const STEPS_PER_PAGE = 100;
const ACTIONS = [
  {
    label: "Cancel",
    states: ["running", "suspended"],
    description: "The task stops, waits for its open effects, and runs its compensations.",
  },
  {
    label: "Retry",
    states: ["suspended", "compensation_failed"],
    description: "The task's code runs again. Completed steps are not repeated.",
  },
  {
    label: "Terminate",
    states: ["running", "suspended", "compensating", "compensation_failed"],
    description: "The task fails at once. Its compensations do not run.",
  },
];
const createStepColumns = (taskId) => ({
  Step: (step) => step.name,
  Action: formatRequest,
  State: renderStepState,
  Outcome: (step) =>
    step.state === "unresolved" && step.effect_key
      ? createResolveButton("Resolve", [describeStep(taskId, step)])
      : renderResult(step.result),
  Attempts: (step) => step.attempt_count,
  "Effect key": (step) => step.effect_key && createEffectLink(step.effect_key),
});

export function showTask(page, { id }) {
  const summary = createElement("div");
  const steps = new PagedTable({
    columns: createStepColumns(id),
    rowsPerPage: STEPS_PER_PAGE,
    emptyText: "The task has no step yet.",
  });
  const timeline = new Timeline({
    expandsPayloads: false,
    loadPayloads: async (event) => (await getEvents(id, event.sequence, { limit: 1 }))[0],
  });
  page.append(createElement("h1", {}, `Task ${id}`), summary, steps.element, timeline.element);
  let events = [];
  const updateTask = async () => {
    const task = await getJson(encodePath`v1/tasks/${id}`, { include_payloads: false });
    updateChildren(summary, renderSummary(task));
    steps.setRows(task.steps);
    events = events.concat(await getEvents(id, events.length, { include_payloads: false }));
    timeline.setEvents(events);
  };
  page.pollTask(updateTask, [summary, steps.element, timeline.element]);
}

function renderSummary(task) {
  const actions = ACTIONS.filter((action) => action.states.includes(task.state));
  return [
    createProperties({
      State: [
        createBadge(task.state),
        task.timed_out ? " timed out" : task.cancel_requested && " cancellation requested",
      ],
      Reason: task.reason,
      Type: [task.type, task.type_version && ` v${task.type_version}`],
      Owner: task.owner_region && `${task.owner_worker} in region ${task.owner_region}`,
      "Owner epoch": task.owner_epoch,
      Labels: formatLabels(task.labels),
      Started: createTime(task.started_at),
      Finished: task.finished_at && createTime(task.finished_at),
    }),
    createToolbar(actions.map((action) => createActionButton(task.id, action))),
    createElement("h2", {}, "Steps"),
  ];
}

function createActionButton(taskId, { label, description }) {
  const submit = (values) =>
    postJson(encodePath`v1/tasks/${taskId}/${label.toLowerCase()}`, values);
  return createButton(`${label} task`, () =>
    openActionDialog({ title: `${label} task ${taskId}`, description, submit }),
  );
}
