import { createElement, createNotice, updateChildren } from "./dom.js";

const POLL_INTERVAL_MILLIS = 2_000;

/** The content and background work of one view, until the user leaves it. */
export class Page {
  #errorArea = createElement("div");
  #errorsByTask = new Map();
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

  /** Shows the error of `task` until the same task has succeeded. */
  async runTask(task) {
    try {
      await task();
      this.#errorsByTask.delete(task);
    } catch (error) {
      this.#errorsByTask.set(task, error.message);
    }
    const messages = [...new Set(this.#errorsByTask.values())];
    updateChildren(
      this.#errorArea,
      messages.map((message) => createNotice("failure", message)),
    );
  }

  async pollTask(task) {
    while (this.isOpen) {
      await this.runTask(task);
      await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MILLIS));
    }
  }
}
