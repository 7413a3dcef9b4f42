import {
  createButton,
  createElement,
  createField,
  createNotice,
  createToolbar,
  updateChildren,
} from "./dom.js";

/**
 * Asks for the reason of an operator action and for `fields`, and calls
 * `submit(values, reportProgress)`. The view is reloaded after any attempt.
 */
export function openActionDialog({ title, description, fields = [], submit }) {
  const statusArea = createElement("div");
  const showStatus = (tone, text) => updateChildren(statusArea, createNotice(tone, text));
  const confirmButton = createElement("button", { className: "primary" }, "Confirm");
  const closeButton = createButton("Close", () => dialog.close());
  let wasSubmitted = false;

  const onsubmit = async (event) => {
    event.preventDefault();
    wasSubmitted = true;
    confirmButton.disabled = closeButton.disabled = true;
    try {
      await submit(Object.fromEntries(new FormData(form)), (text) => showStatus("neutral", text));
      dialog.close();
    } catch (error) {
      showStatus("failure", error.message);
    }
    confirmButton.disabled = closeButton.disabled = false;
  };
  const reasonInput = createElement("input", { name: "reason", required: true });
  const form = createElement(
    "form",
    { onsubmit },
    createElement("h2", {}, title),
    createElement("p", {}, description),
    fields,
    createField("Reason, journaled with your token's name", reasonInput),
    statusArea,
    createToolbar(confirmButton, closeButton),
  );

  const dialog = createElement("dialog", {}, form);
  dialog.oncancel = () => !closeButton.disabled;
  dialog.onclose = () => {
    dialog.remove();
    if (wasSubmitted) {
      dispatchEvent(new Event("actioncompleted"));
    }
  };
  document.body.append(dialog);
  dialog.showModal();
}
