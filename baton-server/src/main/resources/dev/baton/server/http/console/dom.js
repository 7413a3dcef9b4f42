// Builds elements. A string only ever becomes a text node, so users' text cannot become markup.

const STATES_BY_TONE = {
  success: ["completed", "succeeded", "ready", "healthy", "active"],
  warning: [
    "unresolved",
    "suspended",
    "compensating",
    "cancelled",
    "declined",
    "rejected",
    "not_applied",
    "degraded",
    "draining",
    "slow",
    "overloaded",
    "evacuated",
    "not_ready",
    "paused",
    "partially_paused",
  ],
  failure: ["failed", "compensation_failed", "conflicted", "unreachable", "stopped"],
};

/** Children may be nested arrays. False, null and undefined are skipped. */
export function createElement(tagName, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children.flat(Infinity).filter((child) => (child ?? false) !== false));
  return element;
}

/** Leaves equal content in place, so that a refresh keeps the focus and the text selection. */
export function updateChildren(parent, ...children) {
  const replacement = createElement("div", {}, children);
  if (replacement.innerHTML !== parent.innerHTML) {
    parent.replaceChildren(...replacement.childNodes);
  }
}

export function createButton(label, onclick, properties = {}) {
  return createElement("button", { type: "button", onclick, ...properties }, label);
}

export function createField(label, control) {
  return createElement("label", {}, createElement("span", { className: "muted" }, label), control);
}

/** `labelsByValue` is a Map that lists the options in order. */
export function createSelect(properties, labelsByValue, selectedValue) {
  const options = [...labelsByValue].map(([value, label]) =>
    createElement("option", { value, selected: value === selectedValue }, label),
  );
  return createElement("select", properties, options);
}

export function createToolbar(...children) {
  return createElement("div", { className: "toolbar" }, children);
}

export function createLink(label, viewName, parameters) {
  return createElement("a", { href: `#${viewName}?${new URLSearchParams(parameters)}` }, label);
}

export const createTaskLink = (id) => createLink(id, "task", { id });

export function createBadge(state) {
  const tone = Object.keys(STATES_BY_TONE).find((name) => STATES_BY_TONE[name].includes(state));
  return createElement("span", { className: `badge ${tone ?? "neutral"}` }, state);
}

export function createNotice(tone, ...content) {
  return createElement("p", { className: `notice ${tone}`, role: "status" }, content);
}

export function createIncompleteNotice(unreachableShards) {
  return (
    unreachableShards.length > 0 &&
    createNotice("warning", `Incomplete: no answer from shards ${unreachableShards.join(", ")}.`)
  );
}

export function createTime(timestamp) {
  const dateTime = new Date(timestamp).toISOString();
  return createElement("time", { dateTime }, dateTime.replace("T", " "));
}

/** `columns` maps each heading to the function that returns a row's cell content. */
export function createTable(rows, columns, emptyText, firstRowIndex = 0) {
  if (rows.length === 0) {
    return createElement("p", { className: "card muted" }, emptyText);
  }
  const createRow = (tagName, cells) =>
    createElement(
      "tr",
      {},
      cells.map((cell) => createElement(tagName, {}, cell)),
    );
  const bodyRows = rows.map((row, index) =>
    createRow(
      "td",
      Object.values(columns).map((getCell) => getCell(row, firstRowIndex + index)),
    ),
  );
  const head = createElement("thead", {}, createRow("th", Object.keys(columns)));
  const table = createElement("table", {}, head, createElement("tbody", {}, bodyRows));
  return createElement("div", { className: "table" }, table);
}

/** Lists the entries of `valuesByLabel` that have a value. */
export function createProperties(valuesByLabel) {
  const entries = Object.entries(valuesByLabel)
    .filter(([, value]) => value)
    .map(([label, value]) => [createElement("dt", {}, label), createElement("dd", {}, value)]);
  return createElement("dl", { className: "card" }, entries);
}

export const formatCount = (count) => count.toLocaleString("en-US");

export function formatLabels(labels) {
  return Object.entries(labels)
    .map((entry) => entry.join("="))
    .join(", ");
}

export function formatAttribution(attribution) {
  return attribution && [attribution.actor, attribution.reason].filter(Boolean).join(": ");
}
