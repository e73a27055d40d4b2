// Calls to the gateway that served the page, with this tab's key and session.

import { byId, notice } from "./dom.js";

export const INDEXES = ["keyword", "dense", "token"];
/** The deadline of a search. */
export const SEARCH_MS = 20_000;

export const session = () => sessionStorage.getItem("session") ?? "0.0.0";

/** A number that a double can't hold exactly, such as a long case number, stays as it was written. */
const withAllDigits = (_, value, { source } = {}) => (typeof value === "number" && Math.abs(value) > Number.MAX_SAFE_INTEGER ? (source ?? value) : value);

/** An opened receipt gives a list of filters if a field has several conditions. A search takes one object that repeats the field. */
function toJson({ filter, ...rest }) {
  if (!Array.isArray(filter)) return JSON.stringify({ ...rest, filter });
  const conditions = filter.map((one) => JSON.stringify(one).slice(1, -1));
  return `${JSON.stringify(rest).slice(0, -1)},"filter":{${conditions.join(",")}}}`;
}

/** Throws an error with a `message`, and with the API's `code` if the gateway gave one. `key` is for trying one that is not yet the tab's. */
export async function call(path, body, patienceMs = SEARCH_MS + 10_000, { key = sessionStorage.getItem("key") } = {}) {
  const ask = (reason) => {
    // A late refusal of the last key says nothing of this one.
    if (key === sessionStorage.getItem("key")) {
      byId("person").hidden = true;
      askForKey(reason);
    }
    return Object.assign(new Error(reason), { needsKey: true });
  };
  if (key && !/^[!-~]+$/.test(key)) throw ask("That is not an API key or a token. Paste it again.");
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    headers: key ? { Authorization: `Bearer ${key}` } : {},
    body: body && toJson(body),
    signal: AbortSignal.timeout(patienceMs),
  }).catch(() => {
    throw unanswered("The search service did not answer. Check your connection, and try again.");
  });
  const answer = await response.text().then((json) => JSON.parse(json, withAllDigits)).catch(() => null);
  if (!answer || !(response.ok || answer.error?.message)) {
    throw unanswered(`The search service could not be reached (HTTP ${response.status}). Try again.`);
  }
  if (response.status === 401) throw ask(whyRefused(key, answer.error));
  if (answer.error?.unknown_session) sessionStorage.removeItem("session");
  if (!response.ok) throw Object.assign(new Error(), answer.error);
  // Only a call that carried the session shows that the cluster has not lost its commits.
  if (answer.session && body?.session) {
    const seen = answer.session.split(".");
    sessionStorage.setItem("session", session().split(".").map((own, at) => Math.max(own, seen[at])).join("."));
  }
  return answer;
}

/** Posts and waits with the page frozen, for events that can't be put off. It throws unless the call succeeds. */
export function callAtOnce(path, body) {
  const key = sessionStorage.getItem("key");
  const request = new XMLHttpRequest();
  request.open("POST", path, false);
  if (key) request.setRequestHeader("Authorization", `Bearer ${key}`);
  request.send(JSON.stringify(body));
  if (request.status !== 200) throw new Error(`HTTP ${request.status}`);
  return JSON.parse(request.responseText, withAllDigits);
}

function whyRefused(key, { message }) {
  if (!key) return "Paste your API key or token to go on.";
  if (message.includes(" expired at ")) return "Your sign-in has expired. Paste a new key or token.";
  if (message.includes("token")) return `That token was not accepted (${message}). Paste a new one.`;
  return "That API key is mistyped or has been revoked. Paste it again.";
}

const unanswered = (message) => Object.assign(new Error(message), { isUnanswered: true });

/** Whether the same call may succeed later. */
export const isOutage = (error) => error.isUnanswered || ["unavailable", "overloaded"].includes(error.code);

/** The key's form is the one place that says what is wrong with a key. */
export const sayOfKey = (reason) => byId("key-notice").replaceChildren(reason ? notice("error", reason) : "");

/** Shows the key's form. If it is on show, it keeps its reason, which may be of a key that was pasted since. */
export function askForKey(reason) {
  if (!byId("sign-in").hidden) return;
  byId("sign-in").hidden = false;
  sayOfKey(reason);
}
