// One effect, with the evidence for deciding its outcome.

import { encodePath, getJson } from "./api.js";
import {
  createElement,
  createProperties,
  createTaskLink,
  createToolbar,
  formatAttribution,
  updateChildren,
} from "./dom.js";
import { createAcknowledgeButton, createResolveButton } from "./resolution.js";
import { Timeline, formatRequest, renderResult, renderStepState } from "./timeline.js";

export function showEffect(page, { key }) {
  const summary = createElement("div");
  const timeline = new Timeline({ expandsPayloads: true, loadPayloads: async (event) => event });
  page.append(createElement("h1", {}, `Effect ${key}`), summary, timeline.element);
  page.pollTask(async () => {
    const effect = await getJson(encodePath`v1/effects/${key}`);
    updateChildren(summary, renderSummary(effect.task_id, effect.step));
    timeline.setEvents(effect.events);
  });
}

function renderSummary(taskId, step) {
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
        createResolveButton("Resolve", [step.effect_key], { className: "primary" }),
      step.conflicted && createAcknowledgeButton(step.effect_key),
    ),
  ];
}
