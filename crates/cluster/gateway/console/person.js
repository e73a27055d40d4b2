// Signing in and out with a key or a token, and showing who is signed in.

import { call, sayOfKey } from "./api.js";
import { byId } from "./dom.js";
import { startAfresh } from "./tab.js";

/** Whom the gateway last took this tab for, as `/v1/me` gave it. */
const lastPerson = () => JSON.parse(sessionStorage.getItem("person"));
const maySearch = ({ roles }) => roles.some((role) => ["search", "admin"].includes(role));
/** A token names one person. A key's name may be a whole team's, and may be given again with another wall. */
const isSamePerson = (one, other) => one?.by === "token" && other.by === "token" && one.name === other.name;

function hideForm() {
  byId("sign-in").hidden = true;
  sayOfKey();
}

/** Whether a proxy adds this tab's token, and so may sign in someone else without the page's knowing. */
export const isSignedInByProxy = () => !sessionStorage.getItem("key") && lastPerson()?.by === "token";

/** A proxy may add the token, so this asks even if the tab has none. Returns false if the page is being replaced. */
export async function showPerson() {
  const key = sessionStorage.getItem("key");
  // She must be able to clear the tab once her key has expired, and in an outage.
  byId("sign-out").hidden = !key;
  const me = await call("v1/me").catch(() => null);
  if (!me || key !== sessionStorage.getItem("key")) return true;
  if (isSignedInByProxy() && !isSamePerson(lastPerson(), me)) {
    startAfresh();
    return false;
  }
  sessionStorage.setItem("person", JSON.stringify(me));
  byId("person").hidden = me.by === "loopback";
  byId("person-name").textContent = me.name;
  if (maySearch(me)) hideForm();
  return true;
}

/** A key that is refused changes nothing, so a slip costs nobody a draft. */
async function signIn(key, onFirstKey) {
  const me = await call("v1/me", undefined, undefined, { key }).catch((error) => sayOfKey(error.message));
  if (!me) return;
  const last = lastPerson();
  const isFirst = last ? !maySearch(last) : !sessionStorage.getItem("key");
  const kept = { key, person: JSON.stringify(me) };
  if (!isFirst && !isSamePerson(last, me)) return startAfresh(kept);
  for (const [name, value] of Object.entries(kept)) sessionStorage.setItem(name, value);
  // What she typed is her own, but all that was found for her may now be behind a wall.
  if (!isFirst) return location.reload();
  hideForm();
  showPerson();
  onFirstKey();
}

/** Calls `onFirstKey` once a tab that could read nothing has a key. Any other change of key replaces the page. */
export function takeKeys(onFirstKey) {
  byId("sign-in").addEventListener("submit", (event) => {
    event.preventDefault();
    const key = event.target.elements.key.value.trim();
    event.target.reset();
    signIn(key, onFirstKey);
  });
  byId("sign-out").addEventListener("click", () => startAfresh());
  const recheck = () => !document.hidden && isSignedInByProxy() && showPerson();
  document.addEventListener("visibilitychange", recheck);
  addEventListener("focus", recheck);
}
