// Shows the view that the address names. A search is all in the address, so a link repeats it.

import { watchCluster } from "./cluster.js";
import { followHistory } from "./dialog.js";
import { byId, notice } from "./dom.js";
import { Listing } from "./listing.js";
import { DAMAGED, showReceipt } from "./receipt.js";
import { fillForm, showSearch } from "./search.js";

const LISTS_KEPT = 20;
const AGE_REFRESH_MS = 5000;

/** The lists that Back and Forward return to, by their address, the least recently shown first. */
const listings = new Map();
/** The address's hash when it was last routed, and its list if it has one. */
let shown = {};
let leavingCluster = new AbortController();

/** A tab that nobody sees asks nothing, and so shows nothing until it has asked again. */
const watchSeals = () => (document.hidden ? shown.listing?.watch.stop() : shown.listing?.watch.start());

function route({ afresh = false } = {}) {
  const { hash } = location;
  if (shown.listing) shown.listing.scrollY = scrollY;
  shown.listing?.watch.stop();
  shown = { hash };
  leavingCluster.abort();
  leavingCluster = new AbortController();
  const [, name, query] = hash.match(/^#?([^?]*)\??(.*)$/);
  const params = new URLSearchParams(query);
  const view = name === "cluster" ? "cluster" : "search";
  for (const tab of ["search", "cluster"]) {
    byId(`${tab}-view`).hidden = tab !== view;
    byId(`${tab}-tab`).ariaCurrent = tab === view ? "page" : null;
  }
  byId("dialog").close();
  byId("results").replaceChildren();
  scrollTo(0, 0);
  if (view === "cluster") return watchCluster(leavingCluster.signal);

  fillForm(name === "search" ? params : new URLSearchParams());
  byId("search-tab").hash = hash || "#search";
  if (["", "search"].includes(name) && !params.has("q")) return byId("query").elements.q.focus();

  const isKept = !afresh && listings.get(hash)?.length > 0;
  const listing = (shown.listing = isKept ? listings.get(hash) : new Listing());
  listings.delete(hash);
  listings.set(hash, listing);
  if (listings.size > LISTS_KEPT) listings.delete(listings.keys().next().value);
  byId("results").append(listing.root);
  // Off the search box, so that Space scrolls and a phone's keyboard closes.
  byId("results").focus({ preventScroll: true });
  watchSeals();
  if (isKept) {
    listing.refreshAge();
    return scrollTo(0, listing.scrollY);
  }
  const show = new Map([["search", showSearch], ["receipt", showReceipt]]).get(name);
  if (show) show(listing, params);
  else listing.part("notices").append(notice("error", DAMAGED));
}

byId("query").addEventListener("submit", (event) => {
  event.preventDefault();
  const filled = [...new FormData(event.target)].filter(([, value]) => value.trim());
  const hash = `#search?${new URLSearchParams(filled)}`;
  if (hash !== location.hash) history.pushState(null, "", hash);
  route({ afresh: true });
});

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("key", event.target.elements.key.value.trim());
  event.target.reset();
  event.target.hidden = true;
  route({ afresh: true });
});

addEventListener("popstate", () => {
  if (location.hash !== shown.hash) route();
  followHistory();
});
document.addEventListener("visibilitychange", watchSeals);
setInterval(() => shown.listing?.refreshAge(), AGE_REFRESH_MS);
history.scrollRestoration = "manual";
// A session belongs to one cluster, and a reload is what people try when theirs has been replaced.
sessionStorage.removeItem("session");
followHistory();
route();
