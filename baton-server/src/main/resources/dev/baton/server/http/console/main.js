// Shows the view that the URL's fragment names, or the sign-in form.

import { clearToken, getToken, setToken } from "./api.js";
import { createElement, createField, createNotice, createToolbar } from "./dom.js";
import { showEffect } from "./effect.js";
import { showEffectList } from "./effect-list.js";
import { showOverview } from "./overview.js";
import { Page } from "./page.js";
import { showTask } from "./task.js";
import { showTaskList } from "./task-list.js";

const VIEWS = new Map([
  ["#overview", showOverview],
  ["#tasks", showTaskList],
  ["#task", showTask],
  ["#unresolved", (page, parameters) => showEffectList(page, "unresolved", parameters)],
  ["#conflicted", (page, parameters) => showEffectList(page, "conflicted", parameters)],
  ["#effect", showEffect],
]);
const container = document.querySelector("main");
const signOutButton = document.querySelector("#sign-out");

function showView() {
  const [fragment, query] = location.hash.split("?");
  const viewName = VIEWS.has(fragment) ? fragment : "#overview";
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.hash === viewName;
  }
  signOutButton.hidden = !getToken();
  VIEWS.get(viewName)(new Page(container), Object.fromEntries(new URLSearchParams(query)));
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
      "Enter a viewer or operator token. It is kept until this tab is closed.",
      createToolbar(
        createField("Token", input),
        createElement("button", { className: "primary" }, "Sign in"),
      ),
    ),
  );
  clearToken();
  signOutButton.hidden = true;
  input.focus();
}

signOutButton.onclick = () => {
  clearToken();
  showView();
};

if (JSON.rawJSON) {
  addEventListener("hashchange", showView);
  addEventListener("actioncompleted", showView);
  addEventListener("unauthenticated", showSignIn);
  showView();
} else {
  container.append(
    createNotice("failure", "Update this browser: without JSON.rawJSON it would round amounts."),
  );
}
