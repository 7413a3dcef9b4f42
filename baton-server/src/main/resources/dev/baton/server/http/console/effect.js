// One effect, with the evidence for deciding its outcome.

import { encodePath, getJson } from "./api.js";
import {
  createElement,
  createLink,
  createProperties,
  createTaskLink,
  createToolbar,
  formatAttribution,
  updateChildren,
} from "./dom.js";
import { convertStepToEffect, createAcknowledgeButton, createResolveButton } from "./resolution.js";
import { isPermitted } from "./session.js";
import { Timeline, formatRequest, renderResult, renderStepState } from "./timeline.js";

export function createEffectLink(key) {
  const label = createElement("code", {}, key);
  return isPermitted("getEffect") ? createLink(label, "effect", { key }) : label;
}

export function showEffect(page, { key }) {
  const summary = createElement("div");
  const timeline = new Timeline({ expandsPayloads: true, loadPayloads: async (event) => event });
  page.append(createElement("h1", {}, `Effect ${key}`), summary, timeline.element);
  page.pollTask([summary, timeline.element], async () => {
    const effect = await getJson(encodePath`v1/effects/${key}`);
    updateChildren(summary, renderSummary(effect.task_id, effect.step));
    timeline.setEvents(effect.events);
  });
}

function renderSummary(taskId, step) {
  const effect = convertStepToEffect(taskId, step);
  return [
    createProperties({
      State: renderStepState(step),
      Task: createTaskLink(taskId),
      Step: step.name,
      Request: formatRequest(step),
      Attempts: step.attempt_count,
      Outcome: renderResult(step.result),
      "Resolved by": formatAttribution(step.resolved_by),
    }),
    createToolbar(
      step.state !== "completed" &&
        createResolveButton("Resolve", [effect], { className: "primary" }),
      step.conflicted && createAcknowledgeButton(effect),
    ),
  ];
}
