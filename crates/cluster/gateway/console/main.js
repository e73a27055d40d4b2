// Shows the view that the address names. A search is all in the address, so a link repeats it.

import { readAddress, searchAddress } from "./address.js";
import { showCheck, watchFindings } from "./brief.js";
import { watchCluster } from "./cluster.js";
import { followHistory, leaveDialog } from "./dialog.js";
import { byId, notice } from "./dom.js";
import { Listing } from "./listing.js";
import { showNews } from "./news.js";
import { isSignedInByProxy, showPerson, takeKeys } from "./person.js";
import { keepPlace, keptPlace } from "./place.js";
import { DAMAGED, showReceipt } from "./receipt.js";
import { asksForSomething, fillForm, showSearch } from "./search.js";
import { VISITED, blankStep, clearHistory, isEarlierPersons, isRevisit, noteAddress } from "./tab.js";

// Nothing below runs in a page that is being replaced.
if (!(await clearHistory()) || (isSignedInByProxy() && !(await showPerson()))) await new Promise(() => {});

const LISTS_KEPT = 20;
const AGE_REFRESH_MS = 5000;

/** The lists that Back and Forward return to, by their address, the least recently shown first. */
const listings = new Map();
/** The address's hash when it was last routed, and its list if it has one. */
let shown = {};
/** Where the reader was in the findings on leaving them. */
let findingsScrollY = 0;
let leavingCluster = new AbortController();
/** How the address last changed. It is "traverse" for Back and Forward. */
let move;

/** A tab that nobody sees asks nothing, and so shows nothing until it has asked again. */
const watchSeals = () => (document.hidden ? shown.listing?.watch.stop() : shown.listing?.watch.start());

/** Shows a list as the reader left it only if `isReturn`. Otherwise it asks anew, and then goes to `place`. */
async function route({ isReturn = false, place } = {}) {
  const { hash } = location;
  noteAddress();
  if (shown.listing) shown.listing.scrollY = scrollY;
  if (!byId("check-view").hidden) findingsScrollY = scrollY;
  shown.listing?.watch.stop();
  shown = { hash };
  leavingCluster.abort();
  leavingCluster = new AbortController();
  leaveDialog();
  const { name, params } = readAddress(hash);
  document.title = [subjectOf(name, params), "Tidemark"].filter(Boolean).join(" | ");
  const view = ["cluster", "check"].includes(name) ? name : "search";
  for (const tab of ["search", "check", "cluster"]) {
    byId(`${tab}-view`).hidden = tab !== view;
    byId(`${tab}-tab`).ariaCurrent = tab === view ? "page" : null;
  }
  byId("results").replaceChildren();
  scrollTo(0, 0);
  watchFindings();
  if (view === "check") {
    showCheck(params, isReturn);
    return isReturn && scrollTo(0, findingsScrollY);
  }
  if (view === "cluster") return watchCluster(leavingCluster.signal);

  fillForm(name === "search" ? params : new URLSearchParams());
  byId("search-tab").hash = hash || "#search";
  if (["", "search"].includes(name) && !asksForSomething(params)) return byId("query").elements.q.focus();

  const isKept = isReturn && listings.get(hash)?.length > 0;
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
  const show = new Map([["search", showSearch], ["receipt", showReceipt], ["new", showNews]]).get(name);
  if (!show) return listing.part("notices").append(notice("error", DAMAGED));
  await show(listing, params, place?.length);
  if (!place || shown.listing !== listing) return;
  await listing.reopen(place.openId);
  // A citation's page goes to the cited hit, or to the notice that it is withheld.
  if (name !== "receipt") scrollTo(0, place.scrollY);
}

/** What tells this tab from the others. It has nothing of any filing, since the browser's history keeps it. */
function subjectOf(name, params) {
  if (name === "cluster") return "Cluster";
  if (name === "check") return "Briefs";
  if (name === "new") return "What is new";
  if (name === "receipt") return `Cited result ${Number(params.get("rank"))}`;
  const related = (params.has("cites") && "Cited by") || (params.has("like") && "More like this");
  if (related) return related;
  return ["q", "court", "field", "from", "to"].map((key) => params.get(key)).filter(Boolean).join(", ");
}

byId("query").addEventListener("input", () => byId("query").elements.q.setCustomValidity(""));

byId("query").addEventListener("submit", (event) => {
  event.preventDefault();
  // Words take the place of a filing to be like.
  if (event.target.elements.q.value.trim()) event.target.elements.like.value = "";
  const filled = [...new FormData(event.target)].filter(([, value]) => value.trim());
  if (!asksForSomething(new URLSearchParams(filled))) {
    event.target.elements.q.setCustomValidity("Type some words, or choose a court, dates or another field.");
    return event.target.reportValidity();
  }
  const hash = searchAddress(filled);
  if (hash !== location.hash) history.pushState(VISITED, "", hash);
  route();
});

takeKeys(route);
showPerson();

byId("search-tab").addEventListener("click", (event) => {
  // With one of these keys, the click opens another tab or window.
  if (event.ctrlKey || event.metaKey || event.shiftKey) return;
  event.preventDefault();
  if (event.target.hash === location.hash) return;
  history.pushState(VISITED, "", event.target.hash);
  route({ isReturn: true });
});

globalThis.navigation?.addEventListener("navigate", (event) => (move = event.navigationType));
keepPlace(() => shown);
addEventListener("popstate", ({ state }) => {
  if (!globalThis.navigation) move = state ? "traverse" : "push";
  if (move === "traverse" && isEarlierPersons()) return blankStep();
  // A link to the address that is already shown replaces it, and asks anew like any other link.
  if (location.hash !== shown.hash || move === "replace") route({ isReturn: move === "traverse" });
  followHistory();
});
for (const watch of [watchSeals, watchFindings]) document.addEventListener("visibilitychange", watch);
setInterval(() => shown.listing?.refreshAge(), AGE_REFRESH_MS);
const header = document.querySelector("header");
new ResizeObserver(() => document.documentElement.style.setProperty("--header-height", `${header.offsetHeight}px`)).observe(header);
history.scrollRestoration = "manual";
// A session belongs to one cluster, and a reload is what people try when theirs has been replaced.
sessionStorage.removeItem("session");
const place = keptPlace();
// A filing that is opened again takes its old step in the history. If it can't be opened, that step is given up.
if (!place?.openId) followHistory();
await route({ isReturn: isRevisit, place });
if (place?.openId && !byId("dialog").open) followHistory();
