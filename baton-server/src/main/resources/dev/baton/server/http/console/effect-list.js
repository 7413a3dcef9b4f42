// The unresolved or conflicted effects. All are loaded, so that one filter and one selection can
// cover a whole backlog, but only one page of rows is in the document.

import { getJson } from "./api.js";
import {
  createBadge,
  createButton,
  createElement,
  createField,
  createIncompleteNotice,
  createNotice,
  createTaskLink,
  createTime,
  createToolbar,
  formatCount,
  updateChildren,
} from "./dom.js";
import { createEffectLink } from "./effect.js";
import { PagedTable } from "./paged-table.js";
import {
  createAcknowledgeButton,
  createResendButton,
  createResolveButton,
  mayAcknowledgeConflicts,
  mayResolveEffects,
} from "./resolution.js";

const EFFECTS_PER_REQUEST = 5_000;
const MAX_LOADED_COUNT = 100_000;
const ROWS_PER_PAGE = 50;
const TITLES = { unresolved: "Unresolved effects", conflicted: "Conflicted effects" };
const FILTER_LABELS = {
  provider: "Provider",
  step_name: "Step",
  reason: "Reason",
  task_id: "Task ID",
  effect_key: "Effect key",
};

export function showEffectList(page, state, parameters) {
  const { provider = "" } = parameters;
  const list = new EffectList(state, parameters);
  page.append(createElement("h1", {}, TITLES[state], provider && ` of ${provider}`), list.element);
  let isRefresh = false;
  const loadEffects = async () => {
    const query = { state, provider, page_size: EFFECTS_PER_REQUEST, page_token: "" };
    let effects = [];
    const unreachableShards = [];
    let isLoading;
    do {
      const listing = await getJson("v1/effects", query);
      effects = effects.concat(listing.effects);
      unreachableShards.push(...listing.unreachable_shards);
      query.page_token = listing.next_page_token;
      isLoading = query.page_token !== null && effects.length < MAX_LOADED_COUNT;
      if (!isRefresh || !isLoading) {
        list.setEffects(effects, unreachableShards, query.page_token !== null);
      }
    } while (isLoading && page.isOpen);
    isRefresh = true;
  };
  page.addActionListener((hasSucceeded) => hasSucceeded && list.selectEffects([]));
  page.pollTask([list.element], loadEffects);
}

class EffectList {
  #state;
  #effects = [];
  #parameters;
  #selectedKeys = new Set();
  #table;
  #actionArea = createElement("div");
  #noticeArea = createElement("div", {}, "Loading…");

  constructor(state, parameters) {
    this.#parameters = parameters;
    this.#state = state;
    this.#table = new PagedTable({
      columns: this.#createColumns(),
      rowsPerPage: ROWS_PER_PAGE,
      emptyText: `No ${state} effect was found.`,
    });
    const filterFields = Object.entries(FILTER_LABELS).map(([name, label]) => {
      const oninput = (event) => this.#setFilter(name, event.target.value);
      const value = this.#getFilter(name);
      return createField(
        label,
        createElement("input", { name, value, type: "search", placeholder: "contains", oninput }),
      );
    });
    const reloadButton = createButton("Reload", () => location.reload());
    const toolbar = createToolbar(filterFields, reloadButton);
    const sections = [toolbar, this.#actionArea, this.#noticeArea, this.#table.element];
    this.element = createElement("div", {}, sections);
  }

  /** A new effect is never selected, and one that has left the list no longer is. */
  setEffects(effects, unreachableShards, hasMore) {
    const isChanged = effects.length === 0 || JSON.stringify(effects) !== JSON.stringify(this.#effects);
    this.#effects = effects;
    this.#selectedKeys = new Set(this.#findSelected().map((effect) => effect.effect_key));
    const isFull = effects.length >= MAX_LOADED_COUNT;
    const loadedText = isFull
      ? `Only ${formatCount(this.#effects.length)} effects are loaded. Reload after resolving them.`
      : `Loading, ${formatCount(this.#effects.length)} so far…`;
    updateChildren(
      this.#noticeArea,
      createIncompleteNotice(unreachableShards),
      hasMore && createNotice("neutral", loadedText),
    );
    if (isChanged) {
      this.#renderRows();
    }
  }

  selectEffects(effects) {
    this.#selectedKeys = new Set(effects.map((effect) => effect.effect_key));
    this.#renderRows();
  }

  #getFilter(name) {
    return this.#parameters[`${name}_contains`] ?? "";
  }

  /** Filters are kept in the URL, so that they survive a reload and Back. */
  #setFilter(name, text) {
    this.#parameters[`${name}_contains`] = text.trim();
    history.replaceState(null, "", `#${this.#state}?${new URLSearchParams(this.#parameters)}`);
    // Otherwise an effect that the filter hides could be resolved unseen.
    this.#selectedKeys.clear();
    this.#renderRows(0);
  }

  #findMatches() {
    const filters = Object.keys(FILTER_LABELS).map((name) => [name, this.#getFilter(name)]);
    return this.#effects.filter((effect) =>
      filters.every(([name, text]) => effect[name].includes(text)),
    );
  }

  #findSelected() {
    return this.#findMatches().filter((effect) => this.#selectedKeys.has(effect.effect_key));
  }

  #renderRows(pageIndex) {
    // Whether a checkbox is checked is not in the markup, so equal markup must be replaced too.
    this.#table.element.replaceChildren();
    this.#table.setRows(this.#findMatches(), pageIndex);
    this.#renderActions();
  }

  #renderActions() {
    if (this.#state !== "unresolved" || !mayResolveEffects()) {
      return;
    }
    // A query has no key, and cannot be resolved.
    const matches = this.#findMatches().filter((effect) => effect.effect_key);
    const selected = this.#findSelected();
    const disabled = selected.length === 0;
    this.#actionArea.replaceChildren(
      createToolbar(
        createButton(`Select all ${formatCount(matches.length)}`, () => this.selectEffects(matches)),
        createButton("Select none", () => this.selectEffects([]), { disabled }),
        createResolveButton(`Resolve ${formatCount(selected.length)} selected`, selected, {
          className: "primary",
          disabled,
        }),
        createResendButton(`Resend ${formatCount(selected.length)} selected`, selected, {
          disabled,
        }),
      ),
    );
  }

  #createColumns() {
    const sharedColumns = {
      "Effect key and evidence": (effect) =>
        effect.effect_key && createEffectLink(effect.effect_key),
      Provider: (effect) => effect.provider,
      Task: (effect) => createTaskLink(effect.task_id),
      Step: (effect) => effect.step_name,
      Reason: (effect) => [
        effect.reason,
        effect.last_status_code && ` (${effect.last_status_code})`,
        effect.in_flight_until && [", can arrive until ", createTime(effect.in_flight_until)],
      ],
      Attempts: (effect) => effect.attempt_count,
      Since: (effect) => createTime(effect.unresolved_at),
    };
    if (this.#state === "conflicted") {
      return {
        ...sharedColumns,
        "Saved outcome": (effect) => createBadge(effect.saved_outcome),
        ...(mayAcknowledgeConflicts() && {
          Actions: (effect) => createAcknowledgeButton(effect, effect.reason),
        }),
      };
    }
    if (!mayResolveEffects()) {
      return sharedColumns;
    }
    return {
      "": (effect) => effect.effect_key && this.#createCheckbox(effect.effect_key),
      ...sharedColumns,
      Actions: (effect) => effect.effect_key && createResolveButton("Resolve", [effect]),
    };
  }

  #createCheckbox(effectKey) {
    const onchange = (event) => {
      if (event.target.checked) {
        this.#selectedKeys.add(effectKey);
      } else {
        this.#selectedKeys.delete(effectKey);
      }
      this.#renderActions();
    };
    const checked = this.#selectedKeys.has(effectKey);
    return createElement("input", {
      type: "checkbox",
      ariaLabel: `Select ${effectKey}`,
      checked,
      onchange,
    });
  }
}
