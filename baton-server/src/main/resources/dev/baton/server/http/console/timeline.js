// History events as a table.

import { createBadge, createElement, createTable, createTime, formatAttribution } from "./dom.js";

const PAYLOAD_FIELDS = ["input", "body", "value"];
const DESCRIPTIONS = {
  started: (event) => `type ${event.type}`,
  step_scheduled: formatRequest,
  step_completed: (event) => [
    renderResult(event.result),
    event.attempt_count && `, attempts: ${event.attempt_count}`,
  ],
  effect_progressed: (event) => [
    renderStepState(event),
    event.status_code && ` (${event.status_code})`,
    `, attempt ${event.attempt}`,
  ],
  signal_received: (event) => [event.signal, event.signal_id && ` (${event.signal_id})`],
  cancel_requested: (event) => event.timed_out && "The task's timeout expired.",
  state_changed: renderStepState,
  effect_conflicted: (event) =>
    event.acknowledged ? "Acknowledged." : "A late report contradicts the saved outcome.",
};

export function formatRequest(step) {
  const duration = step.duration_ms !== undefined && `${step.duration_ms} ms`;
  return [step.provider ?? step.kind, step.method, step.path, step.signal, duration]
    .filter(Boolean)
    .join(" ");
}

export function renderStepState({ state, reason, conflicted }) {
  return [
    createBadge(state),
    reason && ` ${reason}`,
    conflicted && [" ", createBadge("conflicted")],
  ];
}

export function renderResult(result) {
  return result && [createBadge(result.outcome), " ", result.status_code ?? result.interruption];
}

export class Timeline {
  element = createElement("div");
  #expandsPayloads;

  /** Kept between updates, so that an expanded payload stays expanded. */
  #detailsBySequence = new Map();

  constructor({ expandsPayloads }) {
    this.#expandsPayloads = expandsPayloads;
  }

  setEvents(events) {
    const newEvents = events.filter((event) => !this.#detailsBySequence.has(event.sequence));
    if (newEvents.length === 0) {
      return;
    }
    newEvents.forEach((event) =>
      this.#detailsBySequence.set(event.sequence, this.#renderDetails(event)),
    );
    const stepNames = new Map(
      events.filter((event) => event.name).map((event) => [event.step_index, event.name]),
    );
    const columns = {
      Time: (event) => createTime(event.time),
      "Owner epoch": (event, index) => renderEpoch(events[index - 1], event),
      Event: (event) => event.event,
      Step: (event) => stepNames.get(event.step_index),
      Details: (event) => this.#detailsBySequence.get(event.sequence),
    };
    this.element.replaceChildren(createElement("h2", {}, "Timeline"), createTable(events, columns));
  }

  #renderDetails(event) {
    const attribution = formatAttribution(
      event.resolved_by ?? event.requested_by ?? event.reported_by,
    );
    const payloads = event.result ?? event;
    return [
      DESCRIPTIONS[event.event]?.(event),
      attribution && createElement("div", {}, `By ${attribution}`),
      PAYLOAD_FIELDS.filter((name) => name in payloads).map((name) =>
        this.#renderPayload(name, payloads[name]),
      ),
    ];
  }

  /** Formats a payload only once it is expanded, because a history can have 64 MiB of them. */
  #renderPayload(name, payload) {
    const text = createElement("pre");
    const ontoggle = () => (text.textContent ||= JSON.stringify(payload, null, 2));
    const summary = createElement("summary", {}, name);
    return createElement("details", { open: this.#expandsPayloads, ontoggle }, summary, text);
  }
}

function renderEpoch(previousEvent, event) {
  return previousEvent && previousEvent.owner_epoch !== event.owner_epoch
    ? createBadge(`${previousEvent.owner_epoch} → ${event.owner_epoch}`)
    : event.owner_epoch;
}
