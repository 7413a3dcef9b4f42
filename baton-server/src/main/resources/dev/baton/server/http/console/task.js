// One task: its status, steps, actions and timeline.

import { encodePath, getEvents, getJson } from "./api.js";
import {
  createBadge,
  createElement,
  createProperties,
  createTaskLink,
  createTime,
  createToolbar,
  formatLabels,
  updateChildren,
} from "./dom.js";
import { createEffectLink } from "./effect.js";
import { PagedTable } from "./paged-table.js";
import { convertStepToEffect, createResolveButton } from "./resolution.js";
import { createActionButtons } from "./task-actions.js";
import { Timeline, renderAction, renderResult, renderStepState } from "./timeline.js";

const STEPS_PER_PAGE = 100;

function createStepColumns(taskId) {
  return {
    Step: (step) => step.name,
    Action: renderAction,
    State: renderStepState,
    Outcome: (step) =>
      step.state === "unresolved" && step.effect_key
        ? createResolveButton("Resolve", [convertStepToEffect(taskId, step)])
        : [renderResult(step.result), step.reply && [" answer: ", createBadge(step.reply.state)]],
    Attempts: (step) => step.attempt_count,
    "Effect key": (step) => step.effect_key && createEffectLink(step.effect_key),
  };
}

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
  let task;
  page.pollTask([summary, steps.element, timeline.element], async () => {
    const previousTask = task;
    task = await getJson(encodePath`v1/tasks/${id}`, { include_payloads: false });
    if (previousTask && previousTask.run !== task.run) {
      events = [];
      timeline.clear();
    }
    updateChildren(summary, renderSummary(task, createActionButtons(() => task)));
    steps.setRows(task.steps);
    events = events.concat(await getEvents(id, events.length, { include_payloads: false }));
    timeline.setEvents(events);
  });
}

function renderSummary(task, actionButtons) {
  return [
    createProperties({
      State: [
        createBadge(task.state),
        task.timed_out ? " timed out" : task.cancel_requested && " cancellation requested",
        task.held && " held after a data loss",
      ],
      Reason: task.reason,
      Parent: task.parent_task_id && createTaskLink(task.parent_task_id),
      Type: [task.type, task.type_version && ` v${task.type_version}`],
      Owner: task.owner_region && `${task.owner_worker} in region ${task.owner_region}`,
      "Owner epoch": task.owner_epoch,
      Labels: formatLabels(task.labels),
      Run: task.run && [task.run, ", after ", createTaskLink(task.previous_run_id)],
      Started: createTime(task.started_at),
      Finished: task.finished_at && createTime(task.finished_at),
    }),
    createToolbar(actionButtons),
    createElement("h2", {}, "Steps"),
  ];
}
