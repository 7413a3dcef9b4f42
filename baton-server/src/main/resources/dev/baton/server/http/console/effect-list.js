// The unresolved or conflicted effects. All are loaded, so that one filter and one selection can
// cover a whole backlog, but only one page of rows is in the document.

import { getJson } from "./api.js";
import {
  createBadge,
  createButton,
  createEffectLink,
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
import { PagedTable } from "./paged-table.js";
import { createAcknowledgeButton, createResolveButton } from "./resolution.js";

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

export function showEffectList(page, state, { provider = "" }) {
  const list = new EffectList(state);
  page.append(createElement("h1", {}, TITLES[state], provider && ` of ${provider}`), list.element);
  page.runTask(async () => {
    const query = { state, provider, page_size: EFFECTS_PER_REQUEST, page_token: "" };
    do {
      const listing = await getJson("v1/effects", query);
      list.addListing(listing);
      query.page_token = listing.next_page_token;
    } while (query.page_token && page.isOpen && !list.isFull);
  });
}

class EffectList {
  #state;
  #effects = [];
  #unreachableShards = [];
  #hasMore = true;
  #filters = {};
  #selectedKeys = new Set();
  #table;
  #actionArea = createElement("div");
  #noticeArea = createElement("div", {}, "Loading…");

  constructor(state) {
    this.#state = state;
    this.#table = new PagedTable({
      columns: this.#createColumns(),
      rowsPerPage: ROWS_PER_PAGE,
      emptyText: `No ${state} effect was found.`,
    });
    const filterFields = Object.entries(FILTER_LABELS).map(([name, label]) => {
      const oninput = (event) => this.#setFilter(name, event.target.value);
      return createField(
        label,
        createElement("input", { name, type: "search", placeholder: "contains", oninput }),
      );
    });
    const reloadButton = createButton("Reload", () => location.reload());
    const toolbar = createToolbar(filterFields, reloadButton);
    const sections = [toolbar, this.#actionArea, this.#noticeArea, this.#table.element];
    this.element = createElement("div", {}, sections);
  }

  get isFull() {
    return this.#effects.length >= MAX_LOADED_COUNT;
  }

  addListing(listing) {
    this.#effects.push(...listing.effects);
    this.#unreachableShards.push(...listing.unreachable_shards);
    this.#hasMore = listing.next_page_token !== null;
    const loadedText = this.isFull
      ? `Only ${formatCount(this.#effects.length)} effects are loaded. Reload after resolving them.`
      : `Loading, ${formatCount(this.#effects.length)} so far…`;
    updateChildren(
      this.#noticeArea,
      createIncompleteNotice(this.#unreachableShards),
      this.#hasMore && createNotice("neutral", loadedText),
    );
    this.#renderRows();
  }

  #setFilter(name, text) {
    this.#filters[name] = text;
    // Otherwise an effect that the filter hides could be resolved unseen.
    this.#selectedKeys.clear();
    this.#renderRows(0);
  }

  #findMatches() {
    const filters = Object.entries(this.#filters);
    return this.#effects.filter((effect) =>
      filters.every(([name, text]) => effect[name].includes(text)),
    );
  }

  #renderRows(pageIndex) {
    // Whether a checkbox is checked is not in the markup, so equal markup must be replaced too.
    this.#table.element.replaceChildren();
    this.#table.setRows(this.#findMatches(), pageIndex);
    this.#renderActions();
  }

  #renderActions() {
    if (this.#state !== "unresolved") {
      return;
    }
    const matches = this.#findMatches();
    const selectEffects = (effects) => {
      this.#selectedKeys = new Set(effects.map((effect) => effect.effect_key));
      this.#renderRows();
    };
    const keys = [...this.#selectedKeys];
    const disabled = keys.length === 0;
    this.#actionArea.replaceChildren(
      createToolbar(
        createButton(`Select all ${formatCount(matches.length)}`, () => selectEffects(matches)),
        createButton("Select none", () => selectEffects([]), { disabled }),
        createResolveButton(`Resolve ${formatCount(keys.length)} selected`, keys, {
          className: "primary",
          disabled,
        }),
      ),
    );
  }

  #createColumns() {
    const sharedColumns = {
      "Effect key and evidence": (effect) => createEffectLink(effect.effect_key),
      Provider: (effect) => effect.provider,
      Task: (effect) => createTaskLink(effect.task_id),
      Step: (effect) => effect.step_name,
      Reason: (effect) => [
        effect.reason,
        effect.last_status_code && ` (${effect.last_status_code})`,
      ],
      Attempts: (effect) => effect.attempt_count,
      Since: (effect) => createTime(effect.unresolved_at),
    };
    if (this.#state === "conflicted") {
      return {
        ...sharedColumns,
        "Saved outcome": (effect) => createBadge(effect.saved_outcome),
        Actions: (effect) => createAcknowledgeButton(effect.effect_key),
      };
    }
    return {
      "": (effect) => this.#createCheckbox(effect.effect_key),
      ...sharedColumns,
      Actions: (effect) => createResolveButton("Resolve", [effect.effect_key]),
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
