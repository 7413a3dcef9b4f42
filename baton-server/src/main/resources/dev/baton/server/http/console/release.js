// The dialogs that release tasks after a data loss.

import { openActionDialog } from "./action-dialog.js";
import { encodePath, getJson, partition, postJson } from "./api.js";
import { createButton, createToolbar, formatCount, formatLabels } from "./dom.js";
import { createPreviewTable } from "./paged-table.js";
import { isPermitted } from "./session.js";

const TASKS_PER_LISTING = 5_000;
const TASKS_PER_REQUEST = 500;
const DESCRIPTION =
  "A released task sends its further effects and compensations. Check first that no provider " +
  "has a call of it that Baton does not show. Effects that are listed with data_loss stay " +
  "listed, and the task is held again if one of them turns out to be applied.";
const PREVIEW_COLUMNS = {
  Task: (task) => task.id,
  Type: (task) => task.type,
  State: (task) => task.state,
  Labels: (task) => formatLabels(task.labels),
};

export function openReleaseDialog(task) {
  openActionDialog({
    title: `Release task ${task.id}`,
    description: DESCRIPTION,
    submit: (values) => postJson(encodePath`v1/tasks/${task.id}/release`, values),
  });
}

/** `filter` is the query of a listing of held tasks. */
export function createReleaseAllButton(page, filter) {
  const onclick = () => page.runTask(async () => openReleaseAllDialog(await listTasks(filter)));
  return isPermitted("releaseTasks") && createToolbar(createButton("Release all", onclick));
}

async function listTasks(filter) {
  const query = { ...filter, page_size: TASKS_PER_LISTING, page_token: "" };
  const tasks = [];
  while (query.page_token !== null) {
    const listing = await getJson("v1/tasks", query);
    tasks.push(...listing.tasks);
    query.page_token = listing.next_page_token;
  }
  return tasks;
}

function openReleaseAllDialog(tasks) {
  openActionDialog({
    title: `Release ${formatCount(tasks.length)} tasks`,
    description: DESCRIPTION,
    fields: createPreviewTable("Tasks to release", tasks, PREVIEW_COLUMNS),
    submit: (values, reportProgress) => releaseTasks(tasks, values, reportProgress),
  });
}

async function releaseTasks(tasks, values, reportProgress) {
  const request = { ...values, filter: { held: true }, dry_run: false };
  const results = [];
  for (const batch of partition(tasks, TASKS_PER_REQUEST)) {
    reportProgress(`${formatCount(results.length)} of ${formatCount(tasks.length)}…`);
    request.task_ids = batch.map((task) => task.id);
    results.push(...(await postJson("v1/bulk/release", request)).results);
  }
  const failures = results.filter(({ result }) => result !== "changed");
  if (failures.length > 0) {
    throw new Error(
      `${formatCount(failures.length)} of ${formatCount(tasks.length)} were not released. ` +
        `The first is ${failures[0].id}: ${failures[0].detail}`,
    );
  }
}
