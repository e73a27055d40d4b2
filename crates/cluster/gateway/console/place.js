// Returns the reader to the same place after a reload. The tab keeps no hit's text, so the search is run again.

import { isRevisit, keepOnLeaving } from "./tab.js";

/** `shown()` gives the address's `hash`, and its `listing` if it has one. */
export function keepPlace(shown) {
  keepOnLeaving("place", () => {
    const { hash, listing } = shown();
    return JSON.stringify({ hash, length: listing?.length, openId: listing?.openId, scrollY });
  });
}

/** The list's `length`, the `openId` of the filing that was open and `scrollY`, if the reader has come back to them. */
export function keptPlace() {
  const place = JSON.parse(sessionStorage.getItem("place"));
  sessionStorage.removeItem("place");
  return isRevisit && place?.hash === location.hash ? place : undefined;
}
