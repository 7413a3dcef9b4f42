import { createElement, createNotice, createTime, updateChildren } from "./dom.js";
import { renderRegionLinks } from "./session.js";

const POLL_INTERVAL_MILLIS = 2_000;
const MAX_POLL_INTERVAL_MILLIS = 30_000;

/** A request to a server that has lost power fails only at its much longer timeout. */
const STALE_AFTER_PENDING_MILLIS = 3_000;

/** The content and background work of one view, until the user leaves it. */
export class Page {
  #noticeArea = createElement("div", { className: "page-notices" });
  #errorsByTask = new Map();

  /** The time of the last success of each polled task whose elements are stale. */
  #staleTimesByTask = new Map();
  #root = createElement("div", {}, this.#noticeArea);
  #actionListeners = [];

  /** Resolved and replaced by each action, so that every poll repeats at once. */
  #nextAction = Promise.withResolvers();

  constructor(container) {
    container.replaceChildren(this.#root);
  }

  /** `listener(hasSucceeded)` is called after each action that the user has submitted. */
  addActionListener(listener) {
    this.#actionListeners.push(listener);
  }

  /** Refreshes the values, and keeps the filters and the page of each table. */
  handleAction(hasSucceeded) {
    this.#actionListeners.forEach((listener) => listener(hasSucceeded));
    this.#nextAction.resolve();
    this.#nextAction = Promise.withResolvers();
  }

  get isOpen() {
    return this.#root.isConnected;
  }

  append(...elements) {
    this.#root.append(...elements);
  }

  /** Shows the error of `task` until the same task has succeeded. Returns whether it has. */
  async runTask(task) {
    try {
      await task();
      this.#errorsByTask.delete(task);
    } catch (error) {
      this.#errorsByTask.set(task, error);
    }
    this.#renderNotices();
    return !this.#errorsByTask.has(task);
  }

  /**
   * Repeats `task`, which updates `elements`. They are marked as stale while it fails or is late,
   * and accept no input while it fails, unless they have the class `read-only`. A slow task, such as
   * loading a backlog, runs less often.
   */
  async pollTask(elements, task) {
    let updatedAtMillis;
    let durationMillis = 0;
    const setStale = (isStale) => {
      for (const element of elements) {
        element.classList.toggle("stale", isStale);
        element.inert = this.#errorsByTask.has(task) && !element.classList.contains("read-only");
      }
      if (isStale && updatedAtMillis) {
        this.#staleTimesByTask.set(task, updatedAtMillis);
      } else {
        this.#staleTimesByTask.delete(task);
      }
      this.#renderNotices();
    };
    while (this.isOpen) {
      const nextAction = this.#nextAction.promise;
      const startMillis = performance.now();
      const lateAfterMillis = STALE_AFTER_PENDING_MILLIS + 2 * durationMillis;
      const timer = updatedAtMillis && setTimeout(setStale, lateAfterMillis, true);
      const hasSucceeded = await this.runTask(task);
      clearTimeout(timer);
      durationMillis = performance.now() - startMillis;
      if (hasSucceeded) {
        updatedAtMillis = Date.now();
      }
      setStale(!hasSucceeded);
      const intervalMillis = Math.min(
        Math.max(POLL_INTERVAL_MILLIS, 4 * durationMillis),
        MAX_POLL_INTERVAL_MILLIS,
      );
      await Promise.race([nextAction, new Promise((resolve) => setTimeout(resolve, intervalMillis))]);
    }
  }

  #renderNotices() {
    const errors = [...this.#errorsByTask.values()];
    const messages = [...new Set(errors.map((error) => error.message))];
    const staleTimes = [...this.#staleTimesByTask.values()];
    const staleText = staleTimes.length > 0 && [
      "The gray values may be outdated. They were read at ",
      createTime(Math.min(...staleTimes)),
      ".",
    ];
    const links = (staleText || errors.some((error) => error.isUnavailable)) && renderRegionLinks();
    updateChildren(
      this.#noticeArea,
      messages.map((message) => createNotice("failure", message)),
      (staleText || links) && createNotice("warning", staleText, links),
    );
  }
}
