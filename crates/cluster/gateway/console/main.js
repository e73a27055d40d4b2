// Shows the view that the address names. A search is all in the address, so a link repeats it.

import { watchCluster } from "./cluster.js";
import { byId, notice } from "./dom.js";
import { Listing } from "./listing.js";
import { DAMAGED, showReceipt } from "./receipt.js";
import { fillForm, showSearch } from "./search.js";

let leavingCluster = new AbortController();
/** The list that the page holds: its `hash`, `listing` and `leaving`. It is kept while another view is shown. */
let listed;

/** If the gateway can't be asked, the next click on a hit asks again, and says so. */
const dropSealed = () => listed?.listing.dropSealed().catch(() => {});

function route({ afresh = false } = {}) {
  leavingCluster.abort();
  leavingCluster = new AbortController();
  const [, name, query] = location.hash.match(/^#?([^?]*)\??(.*)$/);
  const params = new URLSearchParams(query);
  const view = name === "cluster" ? "cluster" : "search";
  for (const section of ["search", "cluster"]) byId(section).hidden = section !== view;
  byId("dialog").close();
  if (view === "cluster") return watchCluster(leavingCluster.signal);

  fillForm(name === "search" ? params : new URLSearchParams());
  byId("search-tab").hash = location.hash || "#search";
  byId("results").hidden = ["", "search"].includes(name) && !params.has("q");
  if (byId("results").hidden) return byId("query").elements.q.focus();
  if (!afresh && listed?.hash === location.hash && listed.listing.length) return dropSealed();

  listed?.leaving.abort();
  listed = { hash: location.hash, listing: new Listing(), leaving: new AbortController() };
  const show = new Map([["search", showSearch], ["receipt", showReceipt]]).get(name);
  if (show) show(listed.listing, params, listed.leaving.signal);
  else byId("notices").append(notice("error", DAMAGED));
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

// What a closed dialog showed may be sealed later.
byId("dialog").addEventListener("close", ({ target }) => target.open || byId("dialog-body").replaceChildren());
document.addEventListener("visibilitychange", () => document.hidden || dropSealed());
// A session belongs to one cluster, and a reload is what people try when theirs has been replaced.
sessionStorage.removeItem("session");
addEventListener("hashchange", () => route());
route();
