// Shows the view that the URL's fragment names, or the sign-in form.

import { clearToken, getToken, setToken } from "./api.js";
import { createElement, createField, createNotice, createToolbar } from "./dom.js";
import { showEffect } from "./effect.js";
import { showEffectList } from "./effect-list.js";
import { showOverview } from "./overview.js";
import { Page } from "./page.js";
import { showScheduleList } from "./schedule-list.js";
import { isPermitted, loadSession } from "./session.js";
import { showTask } from "./task.js";
import { showTaskList } from "./task-list.js";

/** Each view, with the API operation that it needs. The first permitted view is the default. */
const VIEWS = new Map([
  ["#overview", { operationId: "getCluster", show: showOverview }],
  ["#tasks", { operationId: "listTasks", show: showTaskList }],
  ["#task", { operationId: "getTask", show: showTask }],
  ["#schedules", { operationId: "listSchedules", show: showScheduleList }],
  ["#unresolved", createEffectListView("unresolved")],
  ["#conflicted", createEffectListView("conflicted")],
  ["#effect", { operationId: "getEffect", show: showEffect }],
]);
const container = document.querySelector("main");
const navigationBar = document.querySelector("nav");
const identityLabel = document.querySelector("#identity");
const signOutButton = document.querySelector("#sign-out");

/** The document of /v1/token, or null until it is loaded for the current token. */
let identity = null;
let currentPage = null;

function createEffectListView(state) {
  const show = (page, parameters) => showEffectList(page, state, parameters);
  return { operationId: "listEffects", show };
}

function setIdentity(newIdentity) {
  identity = newIdentity;
  navigationBar.hidden = !identity;
  signOutButton.hidden = !getToken();
  identityLabel.textContent =
    identity && getToken() ? `${identity.name} (${identity.roles.join(", ")})` : "";
}

function showView() {
  const page = new Page(container);
  currentPage = page;
  if (identity) {
    showPermittedView(page);
    return;
  }
  page.pollTask([], async () => {
    const loadedIdentity = await loadSession();
    if (page.isOpen) {
      setIdentity(loadedIdentity);
      showView();
    }
  });
}

function showPermittedView(page) {
  const isViewPermitted = (name) => isPermitted(VIEWS.get(name)?.operationId);
  const [fragment, query] = location.hash.split("?");
  const viewName = VIEWS.has(fragment) ? fragment : [...VIEWS.keys()].find(isViewPermitted);
  for (const link of navigationBar.children) {
    link.ariaCurrent = link.hash === viewName;
    link.hidden = !isViewPermitted(link.hash);
  }
  if (isViewPermitted(viewName)) {
    VIEWS.get(viewName).show(page, Object.fromEntries(new URLSearchParams(query)));
  } else {
    page.append(
      createNotice("failure", `A token with role ${identity.roles.join(", ")} cannot read this page.`),
    );
  }
}

function showSignIn() {
  if (document.forms.signIn) {
    return;
  }
  const input = createElement("input", {
    name: "token",
    type: "password",
    autocomplete: "current-password",
    required: true,
    pattern: "[ -~]+",
    size: 50,
  });
  const onsubmit = (event) => {
    event.preventDefault();
    setToken(input.value.trim());
    showView();
  };
  new Page(container).append(
    createElement(
      "form",
      { name: "signIn", className: "card", onsubmit },
      createElement("h1", {}, "Sign in"),
      getToken() && createNotice("failure", "The cluster does not accept that token."),
      "Enter an operator, viewer, observer or client token. It is kept until this tab is closed.",
      createToolbar(
        createField("Token", input),
        createElement("button", { className: "primary" }, "Sign in"),
      ),
    ),
  );
  clearToken();
  setIdentity(null);
  input.focus();
}

signOutButton.onclick = () => {
  clearToken();
  setIdentity(null);
  showView();
};

if (JSON.rawJSON) {
  addEventListener("hashchange", showView);
  addEventListener("actioncompleted", (event) => currentPage.handleAction(event.detail.hasSucceeded));
  addEventListener("unauthenticated", showSignIn);
  showView();
} else {
  container.append(
    createNotice("failure", "Update this browser: without JSON.rawJSON it would round amounts."),
  );
}
