// Calls the HTTP API of the server that served the page.

const TOKEN_KEY = "baton-token";
const REQUEST_TIMEOUT_MILLIS = 15_000;

export const getToken = () => sessionStorage.getItem(TOKEN_KEY);
export const setToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);
export const clearToken = () => sessionStorage.removeItem(TOKEN_KEY);

/** A template tag that percent-encodes each inserted value. */
export function encodePath(strings, ...values) {
  return String.raw(strings, ...values.map(encodeURIComponent));
}

export async function getJson(path, query = {}) {
  const parameters = new URLSearchParams(Object.entries(query).filter(([, value]) => value !== ""));
  return parseJson(await sendRequest("GET", `${path}?${parameters}`));
}

export async function postJson(path, body) {
  return parseJson(await sendRequest("POST", path, JSON.stringify(body)));
}

/** Returns the events that are saved so far, from `firstSequence` on. */
export async function getEvents(taskId, firstSequence, query) {
  const position = { follow: false, after_sequence: firstSequence > 0 ? firstSequence - 1 : "" };
  const path = encodePath`v1/tasks/${taskId}/events?` + new URLSearchParams({ ...position, ...query });
  const prefix = "data: ";
  return (await sendRequest("GET", path))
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

async function sendRequest(method, path, body) {
  const headers = getToken() ? { Authorization: `Bearer ${getToken()}` } : {};
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS);
  const reportLostReply = (cause) => {
    const advice =
      method === "GET"
        ? "Open the console of another region."
        : "The change may have been saved. Check its state, here or in another region.";
    throw new Error(`This server does not answer. ${advice}`, { cause });
  };
  const response = await fetch(path, { method, headers, body, signal }).catch(reportLostReply);
  if (response.ok) {
    return response.text().catch(reportLostReply);
  }
  if (response.status === 401) {
    dispatchEvent(new Event("unauthenticated"));
  }
  const isProblem = response.headers.get("Content-Type") === "application/problem+json";
  const problem = isProblem ? await response.json() : { code: "HTTP", detail: response.status };
  throw new Error(`${problem.code}: ${problem.detail}`);
}
