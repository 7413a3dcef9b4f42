import { createElement, createNotice, createTime, updateChildren } from "./dom.js";
<<<<<<< HEAD
||||||| 866e7f8
import { createElement, createNotice, updateChildren } from "./dom.js";
=======
import { renderRegionLinks } from "./session.js";
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6

const POLL_INTERVAL_MILLIS = 2_000;
const MAX_POLL_INTERVAL_MILLIS = 30_000;

/** A request to a server that has lost power fails only at its much longer timeout. */
const STALE_AFTER_PENDING_MILLIS = 3_000;

/** The content and background work of one view, until the user leaves it. */
export class Page {
  #noticeArea = createElement("div", { className: "page-notices" });
  #errorsByTask = new Map();
<<<<<<< HEAD
  #updateTimesByTask = new Map();
  #root = createElement("div", {}, this.#errorArea);
||||||| 866e7f8
  #root = createElement("div", {}, this.#errorArea);
=======

  /** The time of the last success of each polled task whose elements are stale. */
  #staleTimesByTask = new Map();
  #root = createElement("div", {}, this.#noticeArea);
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6

  constructor(container) {
    container.replaceChildren(this.#root);
  }

  get isOpen() {
    return this.#root.isConnected;
  }

  append(...elements) {
    this.#root.append(...elements);
  }

<<<<<<< HEAD
  /**
   * Shows the error of `task` until the same task has succeeded. Meanwhile the `elements` that it
   * renders are marked as stale and accept no input.
   */
  async runTask(task, elements = []) {
||||||| 866e7f8
  /** Shows the error of `task` until the same task has succeeded. */
  async runTask(task) {
=======
  /** Shows the error of `task` until the same task has succeeded. Returns whether it has. */
  async runTask(task) {
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
    try {
      await task();
      this.#errorsByTask.delete(task);
      this.#updateTimesByTask.set(task, Date.now());
    } catch (error) {
      this.#errorsByTask.set(task, error);
    }
<<<<<<< HEAD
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
||||||| 866e7f8
    const messages = [...new Set(this.#errorsByTask.values())];
    updateChildren(
      this.#errorArea,
      messages.map((message) => createNotice("failure", message)),
    );
=======
    this.#renderNotices();
    return !this.#errorsByTask.has(task);
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
  }

<<<<<<< HEAD
  /** Repeats a slow task, such as loading a large backlog, less often. */
  async pollTask(task, elements) {
||||||| 866e7f8
  async pollTask(task) {
=======
  /** Repeats `task`, which updates `elements`. They are marked stale while it fails or is late. */
  async pollTask(elements, task) {
    let updatedAtMillis;
    const setStale = (isStale) => {
      elements.forEach((element) => element.classList.toggle("stale", isStale));
      if (isStale && updatedAtMillis) {
        this.#staleTimesByTask.set(task, updatedAtMillis);
      } else {
        this.#staleTimesByTask.delete(task);
      }
      this.#renderNotices();
    };
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
    while (this.isOpen) {
<<<<<<< HEAD
      const startMillis = performance.now();
      await this.runTask(task, elements);
      const intervalMillis = Math.min(
        Math.max(POLL_INTERVAL_MILLIS, 4 * (performance.now() - startMillis)),
        MAX_POLL_INTERVAL_MILLIS,
      );
      await new Promise((resolve) => setTimeout(resolve, intervalMillis));
||||||| 866e7f8
      await this.runTask(task);
      await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MILLIS));
=======
      const timer = updatedAtMillis && setTimeout(setStale, STALE_AFTER_PENDING_MILLIS, true);
      const hasSucceeded = await this.runTask(task);
      clearTimeout(timer);
      if (hasSucceeded) {
        updatedAtMillis = Date.now();
      }
      setStale(!hasSucceeded);
      await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MILLIS));
>>>>>>> 5aae41f5bfcd9131d1b770b441de6ea355c248e6
    }
  }

  #renderNotices() {
    const errors = [...this.#errorsByTask.values()];
    const messages = [...new Set(errors.map((error) => error.message))];
    const staleTimes = [...this.#staleTimesByTask.values()];
    const staleText = staleTimes.length > 0 && [
      "The gray values are stale: last updated at ",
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
