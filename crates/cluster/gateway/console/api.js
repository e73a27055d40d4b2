// Calls to the gateway that served the page, with this tab's key and session.

import { byId } from "./dom.js";

export const INDEXES = ["keyword", "dense", "token"];

export const session = () => sessionStorage.getItem("session") ?? "0.0.0";

/** Throws an error with the API's `code` and `message`. */
export async function call(path, body) {
  const key = sessionStorage.getItem("key");
  if (key && !/^[!-~]+$/.test(key)) {
    byId("sign-in").hidden = false;
    throw new Error("That is not an API key. Paste it again.");
  }
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    headers: key ? { Authorization: `Bearer ${key}` } : {},
    body: body && JSON.stringify(body),
  }).catch(() => {
    throw new Error("The gateway did not answer. Try again.");
  });
  const answer = await response.json().catch(() => null);
  if (!answer || !(response.ok || answer.error?.message)) {
    throw new Error(`The gateway could not be reached (HTTP ${response.status}). Try again.`);
  }
  if (response.status === 401 || (response.status === 403 && key)) byId("sign-in").hidden = false;
  if (!response.ok) throw Object.assign(new Error(), answer.error);
  if (answer.session) {
    const seen = answer.session.split(".");
    sessionStorage.setItem("session", session().split(".").map((own, at) => Math.max(own, seen[at])).join("."));
  }
  return answer;
}
