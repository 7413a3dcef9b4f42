// Task search by ID, state, type, version and label.

import { getJson } from "./api.js";
import {
  createBadge,
  createButton,
  createElement,
  createField,
  createIncompleteNotice,
  createSelect,
  createTable,
  createTaskLink,
  createTime,
  createToolbar,
  formatCount,
  formatLabels,
  updateChildren,
} from "./dom.js";
import { createReleaseAllButton } from "./release.js";

const TASKS_PER_PAGE = 100;
const STATES = [
  "running",
  "suspended",
  "compensating",
  "completed",
  "failed",
  "cancelled",
  "compensation_failed",
];
const COLUMNS = {
  Task: (task) => createTaskLink(task.id),
  State: (task) => createBadge(task.state),
  Type: (task) => task.type,
  Labels: (task) => formatLabels(task.labels),
  "Owner region": (task) => task.owner_region,
  Started: (task) => createTime(task.started_at),
};

export function showTaskList(page, parameters) {
  const { state = "", type = "", type_version = "", label = "", held = "" } = parameters;
  const { without_worker = "" } = parameters;
  const filter = { state, type, type_version, label, held, without_worker };
  const results = createElement("div", {}, "Loading…");
  let minimumCount = 1;

  /** Each refresh lists from the start, until it has as many tasks as the user has loaded. */
  async function loadTasks() {
    const query = { ...filter, page_size: TASKS_PER_PAGE, page_token: "" };
    const expectedCount = minimumCount;
    const tasks = [];
    const unreachableShards = [];
    // A page can be empty before the end, when few tasks match.
    while (query.page_token !== null && tasks.length < expectedCount && page.isOpen) {
      const listing = await getJson("v1/tasks", query);
      tasks.push(...listing.tasks);
      unreachableShards.push(...listing.unreachable_shards);
      query.page_token = listing.next_page_token;
    }
    if (expectedCount < minimumCount) {
      return;
    }
    const loadMore = () => {
      minimumCount = tasks.length + 1;
      page.runTask(loadTasks);
    };
    updateChildren(
      results,
      createIncompleteNotice(unreachableShards),
      held !== "" && tasks.length > 0 && createReleaseAllButton(page, filter),
      createTable(tasks, COLUMNS, "No task matches."),
      createElement("p", { className: "muted" }, `Tasks shown: ${formatCount(tasks.length)}`),
      query.page_token !== null && createButton("Load more", loadMore),
    );
  }

  page.append(createElement("h1", {}, "Tasks"), createSearchForm(filter), results);
  page.pollTask([results], loadTasks);
}

function createSearchForm({ state, type, type_version, label, held, without_worker }) {
  const stateLabels = new Map([["", "any"], ...STATES.map((name) => [name, name])]);
  const onsubmit = (event) => {
    event.preventDefault();
    const entries = [...new FormData(event.target)].map(([name, text]) => [name, text.trim()]);
    const { id, ...filters } = Object.fromEntries(entries);
    const fragment = id
      ? `#task?${new URLSearchParams({ id })}`
      : `#tasks?${new URLSearchParams(filters)}`;
    if (location.hash === fragment) {
      location.reload();
    } else {
      location.hash = fragment;
    }
  };
  return createElement(
    "form",
    { onsubmit },
    createToolbar(
      createField("Exact ID", createElement("input", { name: "id" })),
      createField("State", createSelect({ name: "state" }, stateLabels, state)),
      createField("Type", createElement("input", { name: "type", value: type })),
      createField(
        "Type version",
        createElement("input", { name: "type_version", inputMode: "numeric", value: type_version }),
      ),
      createField(
        "Label",
        createElement("input", { name: "label", value: label, placeholder: "key=value" }),
      ),
      createField(
        "Held",
        createElement("input", { name: "held", type: "checkbox", value: "true", checked: !!held }),
      ),
      createField(
        "Without worker",
        createElement("input", {
          name: "without_worker",
          type: "checkbox",
          value: "true",
          checked: !!without_worker,
        }),
      ),
      createElement("button", { className: "primary" }, "Search"),
    ),
  );
}
