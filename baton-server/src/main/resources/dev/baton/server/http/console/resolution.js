// The dialogs that resolve and resend effects, and acknowledge conflicts.

import { openActionDialog } from "./action-dialog.js";
import { encodePath, parseJson, partition, postJson } from "./api.js";
import {
  createButton,
  createElement,
  createField,
  createNotice,
  createSelect,
  formatCount,
  updateChildren,
} from "./dom.js";
import { createPreviewTable } from "./paged-table.js";
import { isPermitted } from "./session.js";

const MAX_KEYS_PER_REQUEST = 500;
const MAX_BODY_BYTES_PER_REQUEST = 2 ** 21;
const MAX_NAMED_COUNT = 10;
const LOST_WRITE_REASONS = ["data_loss", "disks_unconfirmed"];
const OUTCOME_LABELS = new Map([
  ["", "Select…"],
  ["succeeded", "succeeded: the provider applied it"],
  ["declined", "declined: the provider refused it"],
  ["not_applied", "not_applied: it did not and will not take effect"],
]);
const PREVIEW_COLUMNS = {
  Task: (effect) => effect.task_id,
  Step: (effect) => effect.step_name,
  Provider: (effect) => effect.provider,
  "Effect key": (effect) => createElement("code", {}, effect.effect_key),
};

export const mayResolveEffects = () => isPermitted("resolveEffects");
export const mayAcknowledgeConflicts = () => isPermitted("acknowledgeConflict");

/** Returns the effect of `step` with the fields that /v1/effects gives it. */
export function convertStepToEffect(taskId, step) {
  const { name, provider, effect_key, reason, attempt_count = 0 } = step;
  return { task_id: taskId, step_name: name, provider, effect_key, reason, attempt_count };
}

/** `effect` is a step or a listed effect. Lost writes may have held an attempt. */
export const hasKnownAttempt = (effect) =>
  effect.attempt_count > 0 || LOST_WRITE_REASONS.includes(effect.reason);

export function createResolveButton(label, effects, properties) {
  return mayResolveEffects() && createButton(label, () => openResolveDialog(effects), properties);
}

export function createResendButton(label, effects, properties) {
  const onclick = () => openResendDialog(effects);
  return isPermitted("resendEffects") && createButton(label, onclick, properties);
}

/** `conflict` is the reason that the page shows. The server refuses to remove another one. */
export function createAcknowledgeButton(effect, conflict) {
  const effectKey = effect.effect_key;
  const onclick = () =>
    openActionDialog({
      title: `Acknowledge the ${conflict ?? "conflict"} of ${effectKey}`,
      description:
        "The provider's result contradicts the saved outcome: it applied this effect " +
        "(late_success), applied it twice (duplicate_success), accepted it (late_acceptance) or " +
        "declined it (late_decline). Correct " +
        "that at the provider first. Acknowledging only removes the effect from the list.",
      fields: createPreviewTable("Effects to acknowledge", [effect], PREVIEW_COLUMNS),
      submit: (values) =>
        postJson(encodePath`v1/effects/${effectKey}/acknowledge`, { ...values, conflict }),
    });
  return mayAcknowledgeConflicts() && createButton("Acknowledge", onclick);
}

function truncateList(texts) {
  const omittedCount = texts.length - MAX_NAMED_COUNT;
  return omittedCount > 0
    ? [...texts.slice(0, MAX_NAMED_COUNT), `and ${formatCount(omittedCount)} more`]
    : texts;
}

function renderSelection(effects) {
  const groups = Map.groupBy(effects, (effect) => `step ${effect.step_name} at ${effect.provider}`);
  const lines = [...groups].map(([name, members]) => {
    const taskIds = truncateList([...new Set(members.map((effect) => effect.task_id))]);
    return `${formatCount(members.length)} of ${name}, in tasks ${taskIds.join(", ")}`;
  });
  const items = truncateList(lines).map((line) => createElement("li", {}, line));
  return createElement("ul", {}, items);
}

const formatSubject = (effects) =>
  effects.length === 1 ? effects[0].effect_key : `${formatCount(effects.length)} effects`;

const createSenderOffField = () =>
  createField(
    "The unreachable server that sent the call is off, so the call cannot arrive any more",
    createElement("input", { name: "sender_off", type: "checkbox" }),
  );

function openResendDialog(effects) {
  // Each request names the attempt that the page shows, so a later one is never resent unseen.
  const batches = [...Map.groupBy(effects, (effect) => effect.attempt_count)].flatMap(
    ([attempt, members]) => createBatches(members, MAX_KEYS_PER_REQUEST, { attempt }),
  );
  openActionDialog({
    title: `Resend ${formatSubject(effects)}`,
    description:
      "Check first that the provider has no record of each call. It is sent once more, with the " +
      "same key and bytes. If the provider has applied it, it takes effect twice.",
    fields: [
      effects.length > 1 && renderSelection(effects),
      createPreviewTable("Effects to resend", effects, PREVIEW_COLUMNS),
      createSenderOffField(),
    ],
    submit: (values, reportProgress) => {
      const request = { ...values, sender_off: "sender_off" in values, dry_run: false };
      return submitBatches("v1/effects/resends", request, batches, reportProgress);
    },
  });
}

function renderUnsentWarning(effects) {
  const unsentEffects = effects.filter((effect) => !hasKnownAttempt(effect));
  return (
    unsentEffects.length > 0 && [
      createNotice(
        "warning",
        `Baton shows no attempt for ${formatSubject(unsentEffects)}. A call that was never sent is ` +
          "not sent after this decision either, and its task continues as if it had succeeded.",
      ),
      createField(
        "It has taken effect in another way",
        createElement("input", { id: "unsent-confirmation", type: "checkbox", required: true }),
      ),
    ]
  );
}

function openResolveDialog(effects) {
  const warningArea = createElement("div");
  const onchange = ({ target }) =>
    updateChildren(warningArea, target.value === "succeeded" && renderUnsentWarning(effects));
  const statusCodeInput = createElement("input", {
    name: "status_code",
    type: "number",
    min: 100,
    max: 599,
  });
  openActionDialog({
    title: `Resolve ${formatSubject(effects)}`,
    description:
      "Look up each effect key in the provider's records first. The task continues with this " +
      "outcome at once, and it cannot be changed.",
    fields: [
      effects.length > 1 && renderSelection(effects),
      createPreviewTable("Effects to resolve", effects, PREVIEW_COLUMNS),
      createField(
        "Outcome",
        createSelect({ name: "outcome", required: true, onchange }, OUTCOME_LABELS),
      ),
      warningArea,
      createField("Status code (optional)", statusCodeInput),
      createField(
        "Reply body as JSON, if the task uses it",
        createElement("textarea", { name: "body", rows: 4 }),
      ),
      createSenderOffField(),
    ],
    submit: (values, reportProgress) => resolveEffects(effects, values, reportProgress),
  });
}

function resolveEffects(effects, values, reportProgress) {
  const request = {
    ...values,
    status_code: values.status_code ? Number(values.status_code) : null,
    body: parseJson(values.body.trim() || "null"),
    sender_off: "sender_off" in values,
  };
  // The server's limit applies to the copies of the body for all keys together.
  const bodyBytes = new Blob([JSON.stringify(request.body)]).size;
  const batchSize =
    Math.min(MAX_KEYS_PER_REQUEST, Math.floor(MAX_BODY_BYTES_PER_REQUEST / bodyBytes)) || 1;
  const batches = createBatches(effects, batchSize);
  return submitBatches("v1/effects/outcomes", request, batches, reportProgress);
}

function createBatches(effects, batchSize, fields) {
  const effectKeys = effects.map((effect) => effect.effect_key);
  return partition(effectKeys, batchSize).map((keys) => ({ ...fields, effect_keys: keys }));
}

async function submitBatches(path, request, batches, reportProgress) {
  const totalCount = batches.reduce((count, batch) => count + batch.effect_keys.length, 0);
  const failures = [];
  let offset = 0;
  for (const batch of batches) {
    reportProgress(`Saved ${formatCount(offset - failures.length)} of ${formatCount(totalCount)}…`);
    const { results } = await postJson(path, { ...request, ...batch }).catch((cause) => {
      if (offset === 0) {
        throw cause;
      }
      const progress =
        `${formatCount(offset - failures.length)} of ${formatCount(totalCount)} were saved ` +
        `before a request failed: ${cause.message}`;
      const earlierFailures =
        failures.length > 0 ? ` ${describeFailures(failures, offset, request)}` : "";
      throw new Error(progress + earlierFailures, { cause });
    });
    failures.push(...results.filter((result) => !result.saved));
    offset += batch.effect_keys.length;
  }
  if (failures.length > 0) {
    throw new Error(describeFailures(failures, totalCount, request));
  }
}

function describeFailures(failures, submittedCount, request) {
  const conflicts = failures.filter((failure) => failure.code === "OUTCOME_CONFLICT");
  const first = conflicts[0] ?? failures[0];
  let advice = "It is safe to confirm again.";
  if (conflicts.length > 0 && "outcome" in request) {
    advice =
      `${formatCount(conflicts.length)} had another outcome, which is final. ` +
      "Check the conflicted effects.";
  } else if (failures.some((failure) => failure.code === "CALL_IN_FLIGHT")) {
    advice = "Check the provider's records again before you confirm again.";
  }
  return (
    `${formatCount(failures.length)} of ${formatCount(submittedCount)} were not confirmed. ` +
    `${advice} The first is ${first.effect_key}: ${first.code}: ${first.detail}`
  );
}
