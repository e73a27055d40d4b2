// Signing in and out with a key or a token, and showing who is signed in.

import { call } from "./api.js";
import { byId } from "./dom.js";

/** A proxy may add the token, so this asks even if the tab has none. */
export async function showPerson() {
  const key = sessionStorage.getItem("key");
  const me = await call("v1/me", undefined, undefined, { asksForKey: false }).catch(() => null);
  if (key !== sessionStorage.getItem("key")) return;
  byId("person").hidden = !me || me.by === "loopback";
  byId("person-name").textContent = me?.name ?? "";
  byId("sign-out").hidden = !key;
}

/** Calls `onChange` once the tab has another key. */
export function takeKeys(onChange) {
  byId("sign-in").addEventListener("submit", (event) => {
    event.preventDefault();
    sessionStorage.setItem("key", event.target.elements.key.value.trim());
    event.target.reset();
    event.target.hidden = true;
    showPerson();
    onChange();
  });
  // A new page, so that the next person finds nothing of this one's in it.
  byId("sign-out").addEventListener("click", () => {
    sessionStorage.clear();
    location.replace(location.pathname);
  });
  // Back may bring a page out of the browser's memory as it was before the sign-out.
  let keyOnLeaving;
  addEventListener("pagehide", () => (keyOnLeaving = sessionStorage.getItem("key")));
  addEventListener("pageshow", (event) => event.persisted && keyOnLeaving !== sessionStorage.getItem("key") && location.reload());
}
