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
  const query = { ...filter, page_size: TASKS_PER_PAGE, page_token: "" };
  const listedAtMillis = Date.now();
  const tasks = [];
  const unreachableShards = [];
  const results = createElement("div", {}, "Loading…");
  const moreButton = createButton("Load more", () => page.runTask(loadTasks), { hidden: true });

  async function loadTasks() {
    const previousCount = tasks.length;
    moreButton.hidden = true;
    try {
      // A page can be empty before the end, when few tasks match.
      while (query.page_token !== null && tasks.length === previousCount && page.isOpen) {
        const listing = await getJson("v1/tasks", query);
        tasks.push(...listing.tasks);
        unreachableShards.push(...listing.unreachable_shards);
        query.page_token = listing.next_page_token;
      }
    } finally {
      moreButton.hidden = query.page_token === null;
    }
    updateChildren(
      results,
      createIncompleteNotice(unreachableShards),
      held !== "" && tasks.length > 0 && createReleaseAllButton(page, filter),
      createTable(tasks, COLUMNS, "No task matches."),
      createElement(
        "p",
        { className: "muted" },
        `Tasks shown: ${formatCount(tasks.length)} · Listed at `,
        createTime(listedAtMillis),
      ),
    );
  }

  page.append(createElement("h1", {}, "Tasks"), createSearchForm(query), results, moreButton);
  page.runTask(loadTasks);
}

function createSearchForm({ state, type, type_version, label, held, without_worker }) {
  const stateLabels = new Map([["", "any"], ...STATES.map((name) => [name, name])]);
  const onsubmit = (event) => {
    event.preventDefault();
    const { id, ...filters } = Object.fromEntries(new FormData(event.target));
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
