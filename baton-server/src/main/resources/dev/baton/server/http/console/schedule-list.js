// Lists, creates and deletes schedules.

import { openDialog } from "./action-dialog.js";
import { deleteResource, encodePath, getJson, parseJson, putJsonText } from "./api.js";
import {
  createButton,
  createElement,
  createField,
  createIncompleteNotice,
  createLink,
  createSelect,
  createTaskLink,
  createTime,
  createToolbar,
  formatCount,
  updateChildren,
} from "./dom.js";
import { PagedTable } from "./paged-table.js";
import { isPermitted } from "./session.js";

const SCHEDULES_PER_PAGE = 100;
const MAX_LISTED_COUNT = 20_000;
const OVERLAP_LABELS = new Map([
  ["skip", "Skip the due time"],
  ["allow", "Start another task"],
]);
const COLUMNS = {
  Schedule: (schedule) => schedule.id,
  Type: (schedule) => schedule.type,
  Timing: (schedule) =>
    schedule.cron ? `${schedule.cron} (${schedule.time_zone})` : `every ${schedule.interval}`,
  Overlap: (schedule) => schedule.overlap,
  "Next due": (schedule) => createTime(schedule.next_due_at),
  Started: ({ id, started_count }) =>
    createLink(formatCount(started_count), "tasks", { label: `schedule=${id}` }),
  Skipped: (schedule) => formatCount(schedule.skipped_count),
  "Last task": (schedule) => schedule.last_task_id && createTaskLink(schedule.last_task_id),
  "": (schedule) =>
    isPermitted("deleteSchedule") && createButton("Delete", () => openDeletionDialog(schedule.id)),
};

export function showScheduleList(page) {
  const notices = createElement("div");
  const table = new PagedTable({
    columns: COLUMNS,
    rowsPerPage: SCHEDULES_PER_PAGE,
    emptyText: "There is no schedule.",
  });
  page.append(
    createElement("h1", {}, "Schedules"),
    createToolbar(isPermitted("putSchedule") && createButton("New schedule", openCreationDialog)),
    notices,
    table.element,
  );
  page.pollTask([table.element], async () => {
    const query = { page_size: 5_000, page_token: "" };
    const schedules = [];
    const unreachableShards = [];
    while (query.page_token !== null && schedules.length < MAX_LISTED_COUNT && page.isOpen) {
      const listing = await getJson("v1/schedules", query);
      schedules.push(...listing.schedules);
      unreachableShards.push(...listing.unreachable_shards);
      query.page_token = listing.next_page_token;
    }
    updateChildren(
      notices,
      createIncompleteNotice(unreachableShards),
      query.page_token !== null && "There are more schedules. Run baton schedule list.",
    );
    table.setRows(schedules.sort((first, second) => (first.id < second.id ? -1 : 1)));
  });
}

function openCreationDialog() {
  const createInput = (name, properties) => createElement("input", { name, ...properties });
  openDialog({
    title: "New schedule",
    description: "Give a cron expression or an interval. A schedule with the same ID is replaced.",
    fields: [
      createField("Schedule ID", createInput("id", { required: true })),
      createField("Task type", createInput("type", { required: true })),
      createField("Input, as JSON", createElement("textarea", { name: "input", rows: 4 })),
      createField("Cron expression", createInput("cron", { placeholder: "30 2 * * MON-FRI" })),
      createField("Its time zone", createInput("time_zone", { placeholder: "UTC" })),
      createField("Or an interval", createInput("interval", { placeholder: "5m" })),
      createField(
        "If the previous task has not finished",
        createSelect({ name: "overlap" }, OVERLAP_LABELS, "skip"),
      ),
    ],
    submit: (values) => {
      const entries = Object.entries(values).map(([name, text]) => [name, text.trim() || null]);
      const { id, input, ...fields } = Object.fromEntries(entries);
      const body = JSON.stringify({ ...fields, input: parseJson(input ?? "null") });
      return putJsonText(encodePath`v1/schedules/${id ?? ""}`, body);
    },
  });
}

function openDeletionDialog(id) {
  openDialog({
    title: `Delete schedule ${id}`,
    description: "It starts no further task. The tasks that it has started continue.",
    fields: [],
    submit: () => deleteResource(encodePath`v1/schedules/${id}`),
  });
}
