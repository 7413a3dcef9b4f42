// One effect, with the evidence for deciding its outcome.

import { encodePath, getJson } from "./api.js";
import {
  createElement,
  createLink,
  createNotice,
  createProperties,
  createTaskLink,
  createToolbar,
  formatAttribution,
  updateChildren,
} from "./dom.js";
import {
  convertStepToEffect,
  createAcknowledgeButton,
  createResendButton,
  createResolveButton,
  hasKnownAttempt,
} from "./resolution.js";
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
    const notice = effect.step.state !== "completed" && (await loadPauseNotice(effect.step));
    updateChildren(summary, notice, renderSummary(effect.task_id, effect.step, effect.conflict));
    timeline.setEvents(effect.events);
  });
}

async function loadPauseNotice(step) {
  const { providers } = await getJson("v1/providers");
  const consequence = hasKnownAttempt(step)
    ? "This call may have been sent already. Resuming repeats it only if the provider " +
      "deduplicates it or is known not to have applied it."
    : "Unless this call is open already, it is sent when the provider is resumed.";
  return (
    providers.some(({ name, state }) => name === step.provider && state === "paused") &&
    createNotice("warning", `Provider ${step.provider} is paused. ${consequence}`)
  );
}

function renderSummary(taskId, step, conflict) {
  const effect = convertStepToEffect(taskId, step);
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
        createResolveButton("Resolve", [effect], { className: "primary" }),
      step.state === "unresolved" && createResendButton("Resend", [effect]),
      step.conflicted && createAcknowledgeButton(effect, conflict),
    ),
  ];
}
