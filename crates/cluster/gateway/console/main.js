// Shows the view that the address names. A search is all in the address, so a link repeats it.

import { watchCluster } from "./cluster.js";
import { byId } from "./dom.js";
import { showSearch } from "./search.js";

let leaving = new AbortController();

function route() {
  leaving.abort();
  leaving = new AbortController();
  const [name, query] = location.hash.slice(1).split("?");
  const view = name === "cluster" ? "cluster" : "search";
  for (const section of ["search", "cluster"]) byId(section).hidden = section !== view;
  byId("dialog").close();
  if (view === "cluster") watchCluster(leaving.signal);
  else showSearch(new URLSearchParams(query), leaving.signal);
}

byId("query").addEventListener("submit", (event) => {
  event.preventDefault();
  const filled = [...new FormData(event.target)].filter(([, value]) => value.trim());
  const hash = `#search?${new URLSearchParams(filled)}`;
  if (hash === location.hash) route();
  else location.hash = hash;
});

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("key", event.target.elements.key.value.trim());
  event.target.reset();
  event.target.hidden = true;
  route();
});

// A session belongs to one cluster, and a reload is what people try when theirs has been replaced.
sessionStorage.removeItem("session");
addEventListener("hashchange", route);
route();
