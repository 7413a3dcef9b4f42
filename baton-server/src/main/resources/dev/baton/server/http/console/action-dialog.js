import {
  createButton,
  createElement,
  createField,
  createNotice,
  createToolbar,
  updateChildren,
} from "./dom.js";

/** Like `openDialog`, and also asks for the reason of the action. */
export function openActionDialog({ fields, ...options }) {
  const reasonInput = createElement("input", { name: "reason", required: true });
  const reasonField = createField("Reason, journaled with your token's name", reasonInput);
  openDialog({ ...options, fields: [fields, reasonField] });
}

/**
 * Shows `fields`, and calls `submit(values, reportProgress)` on confirmation. The view is refreshed
 * after any attempt. The dialog closes with its view, but never while the result of a submission
 * is open.
 */
export function openDialog({ title, description, fields, submit }) {
  const statusArea = createElement("div");
  const showStatus = (tone, text) => updateChildren(statusArea, createNotice(tone, text));
  const confirmButton = createElement("button", { className: "primary" }, "Confirm");
  const closeButton = createButton("Close", () => dialog.close());
  let wasSubmitted = false;
  let hasSucceeded = false;

  const onsubmit = async (event) => {
    event.preventDefault();
    wasSubmitted = true;
    confirmButton.disabled = closeButton.disabled = true;
    try {
      await submit(Object.fromEntries(new FormData(form)), (text) => showStatus("neutral", text));
      hasSucceeded = true;
      dialog.close();
    } catch (error) {
      showStatus("failure", error.message);
      dialog.showModal();
    }
    confirmButton.disabled = closeButton.disabled = false;
  };
  const form = createElement(
    "form",
    { onsubmit },
    createElement("h2", {}, title),
    createElement("p", {}, description),
    fields,
    statusArea,
    createToolbar(confirmButton, closeButton),
  );

  const dialog = createElement("dialog", {}, form);
  const closeDialog = () => dialog.close();
  addEventListener("hashchange", closeDialog);
  dialog.onclose = () => {
    // A page cannot prevent a second Escape from closing a dialog.
    if (closeButton.disabled || dialog.open) {
      dialog.showModal();
      return;
    }
    removeEventListener("hashchange", closeDialog);
    dialog.remove();
    if (wasSubmitted) {
      dispatchEvent(new CustomEvent("actioncompleted", { detail: { hasSucceeded } }));
    }
  };
  document.body.append(dialog);
  dialog.showModal();
  form.querySelector("input, select, textarea")?.focus();
}
