// One effect, with the evidence for deciding its outcome.

import { encodePath, getJson } from "./api.js";
import {
  createElement,
<<<<<<< HEAD
  createNotice,
||||||| 866e7f8
=======
  createLink,
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
  createProperties,
  createTaskLink,
  createToolbar,
  formatAttribution,
  updateChildren,
} from "./dom.js";
<<<<<<< HEAD
import { createAcknowledgeButton, createResolveButton, describeStep } from "./resolution.js";
||||||| 866e7f8
import { createAcknowledgeButton, createResolveButton } from "./resolution.js";
=======
import { convertStepToEffect, createAcknowledgeButton, createResolveButton } from "./resolution.js";
import { isPermitted } from "./session.js";
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
import { Timeline, formatRequest, renderResult, renderStepState } from "./timeline.js";

export function createEffectLink(key) {
  const label = createElement("code", {}, key);
  return isPermitted("getEffect") ? createLink(label, "effect", { key }) : label;
}

export function showEffect(page, { key }) {
  const summary = createElement("div");
  const timeline = new Timeline({ expandsPayloads: true, loadPayloads: async (event) => event });
  page.append(createElement("h1", {}, `Effect ${key}`), summary, timeline.element);
<<<<<<< HEAD
  const updateEffect = async () => {
||||||| 866e7f8
  page.pollTask(async () => {
=======
  page.pollTask([summary, timeline.element], async () => {
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
    const effect = await getJson(encodePath`v1/effects/${key}`);
    const notice = effect.step.state !== "completed" && (await loadPauseNotice(effect.step.provider));
    updateChildren(summary, notice, renderSummary(effect.task_id, effect.step, effect.conflict));
    timeline.setEvents(effect.events);
  };
  page.pollTask(updateEffect, [summary, timeline.element]);
}

<<<<<<< HEAD
async function loadPauseNotice(providerName) {
  const { providers } = await getJson("v1/providers");
  return (
    providers.some(({ name, state }) => name === providerName && state === "paused") &&
    createNotice(
      "warning",
      `Provider ${providerName} is paused. The next attempt of this call is unsent, and is sent ` +
        "when the provider is resumed.",
    )
  );
}

function renderSummary(taskId, step, conflict) {
||||||| 866e7f8
function renderSummary(taskId, step) {
=======
function renderSummary(taskId, step) {
  const effect = convertStepToEffect(taskId, step);
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
  return [
    createProperties({
      State: renderStepState(step),
      Conflict: conflict,
      Task: createTaskLink(taskId),
      Step: step.name,
      Request: formatRequest(step),
      Attempts: step.attempt_count,
      Outcome: renderResult(step.result),
      "Resolved by": formatAttribution(step.resolved_by),
    }),
    createToolbar(
      step.state !== "completed" &&
<<<<<<< HEAD
        createResolveButton("Resolve", [describeStep(taskId, step)], { className: "primary" }),
      step.conflicted && createAcknowledgeButton(step.effect_key, conflict),
||||||| 866e7f8
        createResolveButton("Resolve", [step.effect_key], { className: "primary" }),
      step.conflicted && createAcknowledgeButton(step.effect_key),
=======
        createResolveButton("Resolve", [effect], { className: "primary" }),
      step.conflicted && createAcknowledgeButton(effect),
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
    ),
  ];
}
