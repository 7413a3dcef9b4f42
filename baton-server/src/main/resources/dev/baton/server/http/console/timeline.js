// History events as a table.

import { createBadge, createElement, createTaskLink, createTime, formatAttribution } from "./dom.js";
import { PagedTable } from "./paged-table.js";
import { mayReadPayloads } from "./session.js";

const EVENTS_PER_PAGE = 200;
const PAYLOAD_FIELDS = ["input", "body", "value", "reply"];
const PAYLOAD_LABELS = {
  started: () => "input",
  step_scheduled: (event) => (event.provider || event.child_type || event.recipient_task_id) && "request",
  step_completed: () => "result",
  effect_progressed: (event) => event.state === "accepted" && "reply",
  state_changed: (event) => event.state === "completed" && "result",
  effect_conflicted: (event) => !event.acknowledged && "reply",
  update_answered: () => "answer",
};
const DESCRIPTIONS = {
  started: (event) => `type ${event.type}`,
  step_scheduled: renderAction,
  step_completed: (event) => [
    renderResult(event.result),
    event.attempt_count && `, attempts: ${event.attempt_count}`,
  ],
  effect_progressed: (event) => [
    renderStepState(event),
    event.status_code && ` (${event.status_code})`,
    `, attempt ${event.attempt}`,
    event.resent_by && ". An operator has it sent again.",
  ],
  signal_received: (event) => [event.signal, event.signal_id && ` (${event.signal_id})`],
  update_received: (event) => `${event.update} (${event.update_id})`,
  update_answered: (event) => [createBadge(event.reply.state), ` ${event.update} (${event.update_id})`],
  cancel_requested: (event) => event.timed_out && "The task's timeout expired.",
  state_changed: renderStepState,
  compensation_skipped: (event) => `Step ${event.compensated_step} was reversed by hand.`,
  wait_withdrawn: () => "The task did not read this wait. A signal that it consumed is queued again.",
  steps_discarded: (event) =>
    `A reset discarded the last ${event.end_step_index - event.first_step_index} steps.`,
  effect_conflicted: (event) =>
    event.acknowledged ? "Acknowledged." : "A late report contradicts the saved outcome.",
};

export function renderAction(step) {
  const taskId = step.child_task_id ?? step.recipient_task_id;
  return [formatRequest(step), taskId && [" ", createTaskLink(taskId)]];
}

export function formatRequest(step) {
  const duration = step.duration_ms !== undefined && `${step.duration_ms} ms`;
  return [step.provider ?? step.kind, step.child_type, step.method, step.path, step.signal ?? step.update, duration]
    .filter(Boolean)
    .join(" ");
}

export function renderStepState({ state, reason, conflicted, discarded }) {
  return [
    createBadge(state),
    reason && ` ${reason}`,
    conflicted && [" ", createBadge("conflicted")],
    discarded && [" ", createBadge("discarded")],
  ];
}

export function renderResult(result) {
  return result && [createBadge(result.outcome), " ", result.status_code ?? result.interruption ?? result.reason];
}

export class Timeline {
  element = createElement("div", { className: "timeline" });
  #expandsPayloads;
  #loadPayloads;
  #events = [];
  #stepNames = new Map();

  /** The text of each expanded payload, so that it stays expanded when the table is rebuilt. */
  #payloadTextsBySequence = new Map();
  #table = new PagedTable({
    columns: {
      Time: (event) => createTime(event.time),
      "Owner epoch": (event, index) => renderEpoch(this.#events[index - 1], event),
      Event: (event) => event.event,
      Step: (event) => this.#stepNames.get(event.step_index),
      Details: (event) => this.#renderDetails(event),
    },
    rowsPerPage: EVENTS_PER_PAGE,
  });

  /** `loadPayloads(event)` resolves to the same event with its payloads. */
  constructor({ expandsPayloads, loadPayloads }) {
    this.#expandsPayloads = expandsPayloads;
    this.#loadPayloads = loadPayloads;
  }

  clear() {
    this.#events = [];
    this.#payloadTextsBySequence.clear();
  }

  /** `events` must extend those of the previous call. */
  setEvents(events) {
    if (events.length === this.#events.length) {
      return;
    }
    this.#events = events;
    this.#stepNames = new Map(
      events.filter((event) => event.name).map((event) => [event.step_index, event.name]),
    );
    this.#table.setRows(events);
    this.element.replaceChildren(createElement("h2", {}, "Timeline"), this.#table.element);
  }

  #renderDetails(event) {
    const attribution = formatAttribution(
      event.resolved_by ?? event.resent_by ?? event.requested_by ?? event.reported_by,
    );
    const payloadLabel = mayReadPayloads() && PAYLOAD_LABELS[event.event]?.(event);
    return [
      DESCRIPTIONS[event.event]?.(event),
      attribution && createElement("div", {}, `By ${attribution}`),
      payloadLabel && this.#renderPayload(payloadLabel, event),
    ];
  }

  /** Loads a payload only once it is expanded, because a history can have 64 MiB of them. */
  #renderPayload(label, event) {
    const texts = this.#payloadTextsBySequence;
    const text = createElement("pre", {}, texts.get(event.sequence) ?? "Loading…");
    const ontoggle = async ({ target }) => {
      if (!target.open) {
        texts.delete(event.sequence);
      } else if (!texts.has(event.sequence)) {
        text.textContent = await this.#loadPayloads(event).then(formatPayload, String);
        texts.set(event.sequence, text.textContent);
      }
    };
    const open = this.#expandsPayloads || texts.has(event.sequence);
    return createElement("details", { open, ontoggle }, createElement("summary", {}, label), text);
  }
}

function formatPayload(event) {
  const payloads = event.result ??  event;
  const fieldName = PAYLOAD_FIELDS.find((name) => name in payloads);
  return fieldName ? JSON.stringify(payloads[fieldName], null, 2) : "Empty.";
}

function renderEpoch(previousEvent, event) {
  return previousEvent && previousEvent.owner_epoch !== event.owner_epoch
    ? createBadge(`${previousEvent.owner_epoch} → ${event.owner_epoch}`)
    : event.owner_epoch;
}
