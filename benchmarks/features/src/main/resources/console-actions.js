// What a user does in the console. Each function runs in the page, and waits for its result.

const container = document.querySelector("main");

async function waitUntil(condition) {
  while (!condition()) {
    await new Promise((resolve) => setTimeout(resolve, 5));
  }
  container.getBoundingClientRect(); // Forces the layout.
}

const waitForText = (text) => waitUntil(() => container.textContent.includes(text));

function openView(name, parameters = {}) {
  container.replaceChildren();
  location.hash = `#${name}?${new URLSearchParams({ ...parameters, nonce: Math.random() })}`;
}

/** Opens a view that does not poll, which would add load to later measurements. */
function leaveView() {
  openView("conflicted");
}

function clickButton(labelPrefix) {
  const buttons = [...document.querySelectorAll("button")];
  buttons.find((button) => button.textContent.startsWith(labelPrefix)).click();
}

async function submitDialog(values) {
  const dialog = document.querySelector("dialog");
  for (const [name, value] of Object.entries(values)) {
    dialog.querySelector(`[name=${name}]`).value = value;
  }
  clickButton("Confirm");
  await waitUntil(() => !dialog.isConnected || dialog.querySelector(".failure"));
  if (dialog.isConnected) {
    throw new Error(dialog.querySelector(".failure").textContent);
  }
  leaveView();
}

async function signIn(token) {
  await waitUntil(() => document.forms.signIn);
  document.forms.signIn.token.value = token;
  clickButton("Sign in");
  leaveView();
}

async function readTask(id, expectedStepCount) {
  openView("task", { id });
  await waitForText("Timeline");
  const hasAllSteps =
    container.querySelector("tbody").rows.length === expectedStepCount ||
    container.textContent.includes(` of ${expectedStepCount.toLocaleString("en-US")}`);
  if (!hasAllSteps) {
    throw new Error(`The page does not show ${expectedStepCount} steps`);
  }
  leaveView();
}

async function cancelTask(id) {
  openView("task", { id });
  await waitForText("Cancel task");
  clickButton("Cancel task");
  await submitDialog({ reason: "benchmark" });
}

async function listTasks(filter, expectedCount) {
  openView("tasks", filter);
  await waitForText(`Tasks shown: ${expectedCount}`);
}

async function listEffects(expectedCount) {
  openView("unresolved");
  await waitForText(`Select all ${expectedCount.toLocaleString("en-US")}`);
}

async function resolveListedEffects() {
  clickButton("Select all");
  clickButton("Resolve ");
  await submitDialog({ outcome: "succeeded", reason: "benchmark" });
}
