import { createElement, createNotice, createTime, updateChildren } from "./dom.js";

const POLL_INTERVAL_MILLIS = 2_000;
const MAX_POLL_INTERVAL_MILLIS = 30_000;

/** The content and background work of one view, until the user leaves it. */
export class Page {
  #errorArea = createElement("div");
  #errorsByTask = new Map();
  #updateTimesByTask = new Map();
  #root = createElement("div", {}, this.#errorArea);

  constructor(container) {
    container.replaceChildren(this.#root);
  }

  get isOpen() {
    return this.#root.isConnected;
  }

  append(...elements) {
    this.#root.append(...elements);
  }

  /**
   * Shows the error of `task` until the same task has succeeded. Meanwhile the `elements` that it
   * renders are marked as stale and accept no input.
   */
  async runTask(task, elements = []) {
    try {
      await task();
      this.#errorsByTask.delete(task);
      this.#updateTimesByTask.set(task, Date.now());
    } catch (error) {
      this.#errorsByTask.set(task, error.message);
    }
    for (const element of elements) {
      element.inert = element.classList.toggle("stale", this.#errorsByTask.has(task));
    }
    const messages = [...new Set(this.#errorsByTask.values())];
    const staleTimes = [...this.#errorsByTask.keys()].flatMap(
      (failedTask) => this.#updateTimesByTask.get(failedTask) ?? [],
    );
    updateChildren(
      this.#errorArea,
      messages.map((message) => createNotice("failure", message)),
      staleTimes.length > 0 &&
        createNotice(
          "warning",
          "The values below may be outdated. They were read at ",
          createTime(new Date(Math.min(...staleTimes)).toISOString()),
        ),
    );
  }

  /** Repeats a slow task, such as loading a large backlog, less often. */
  async pollTask(task, elements) {
    while (this.isOpen) {
      const startMillis = performance.now();
      await this.runTask(task, elements);
      const intervalMillis = Math.min(
        Math.max(POLL_INTERVAL_MILLIS, 4 * (performance.now() - startMillis)),
        MAX_POLL_INTERVAL_MILLIS,
      );
      await new Promise((resolve) => setTimeout(resolve, intervalMillis));
    }
  }
}
