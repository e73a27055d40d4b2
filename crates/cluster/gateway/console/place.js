// Returns the reader to the same place after a reload. The tab keeps no hit's text, so the search is run again.

const [arrival] = performance.getEntriesByType("navigation");

export function keepPlace(hash, listing) {
  sessionStorage.setItem("place", JSON.stringify({ hash, length: listing?.length, openId: listing?.openId, scrollY }));
}

/** The list's `length`, the `openId` of the filing that was open and `scrollY`, if the reader has come back to them. */
export function keptPlace() {
  const place = JSON.parse(sessionStorage.getItem("place"));
  sessionStorage.removeItem("place");
  return ["reload", "back_forward"].includes(arrival?.type) && place?.hash === location.hash ? place : undefined;
}
