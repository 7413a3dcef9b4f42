// Calls the HTTP API of the server that served the page.

const TOKEN_KEY = "baton-token";
const REQUEST_TIMEOUT_MILLIS = 15_000;

export const getToken = () => sessionStorage.getItem(TOKEN_KEY);
export const setToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);
export const clearToken = () => sessionStorage.removeItem(TOKEN_KEY);

/** A template tag that percent-encodes each inserted value. */
export function encodePath(strings, ...values) {
  const dotSegment = values.find((value) => value === "." || value === "..");
  if (dotSegment) {
    throw new Error(`A browser removes "${dotSegment}" from a path. Use the baton command.`);
  }
  return String.raw(strings, ...values.map(encodeURIComponent));
}

export async function getJson(path, query = {}) {
  const parameters = new URLSearchParams(Object.entries(query).filter(([, value]) => value !== ""));
  return parseJson((await sendRequest("GET", `${path}?${parameters}`)).text);
}

/** Splits `items` into the batches of a bulk request. */
export const partition = (items, size) =>
  Array.from({ length: Math.ceil(items.length / size) }, (_, index) =>
    items.slice(index * size, (index + 1) * size),
  );

export async function postJson(path, body) {
  return parseJson((await sendRequest("POST", path, JSON.stringify(body))).text);
}

/** Sends `text` unchanged, and returns the response's `status` and `text`. */
export const putJsonText = (path, text) => sendRequest("PUT", path, text);

export const deleteResource = (path) => sendRequest("DELETE", path);

/** Returns the events that are saved so far, from `firstSequence` on. */
export async function getEvents(taskId, firstSequence, query) {
  const position = { follow: false, after_sequence: firstSequence > 0 ? firstSequence - 1 : "" };
  const path = encodePath`v1/tasks/${taskId}/events?` + new URLSearchParams({ ...position, ...query });
  const prefix = "data: ";
  return (await sendRequest("GET", path)).text
    .split("\n")
    .filter((line) => line.startsWith(prefix))
    .map((line) => parseJson(line.slice(prefix.length)));
}

/** Keeps the text of a number that JavaScript would change, such as 19.90 or a 64-bit ID. */
export function parseJson(text) {
  return JSON.parse(text, (key, value, context) =>
    typeof value === "number" && String(value) !== context.source
      ? JSON.rawJSON(context.source)
      : value,
  );
}

/** The error has `isUnavailable` set if another region may be able to serve the request. */
async function sendRequest(method, path, body) {
  const headers = getToken() ? { Authorization: `Bearer ${getToken()}` } : {};
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS);
  const reportLostReply = (cause) => {
    const advice =
      method === "GET"
        ? "Open the console of another region."
        : "The change may have been saved. Check its state, here or in another region.";
    const error = new Error(`This server does not answer. ${advice}`, { cause });
    throw Object.assign(error, { isUnavailable: true });
  };
  const response = await fetch(path, { method, headers, body, signal }).catch(reportLostReply);
  if (response.ok) {
    return { status: response.status, text: await response.text().catch(reportLostReply) };
  }
  if (response.status === 401) {
    dispatchEvent(new Event("unauthenticated"));
  }
  const isProblem = response.headers.get("Content-Type") === "application/problem+json";
  const problem = isProblem ? await response.json() : { code: "HTTP", detail: response.status };
  const isUnavailable = response.status >= 500;
  throw Object.assign(new Error(`${problem.code}: ${problem.detail}`), { isUnavailable });
}
