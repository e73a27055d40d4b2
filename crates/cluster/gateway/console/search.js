// The search view: the form's search, page by page.

import { INDEXES, call, session } from "./api.js";
import { byId, duration, element, notice, table, time } from "./dom.js";
import { courtsOf, filterOf, spellings } from "./filter.js";
import { markCited, showStages, warnings } from "./listing.js";
import { DAMAGED } from "./receipt.js";

const MAX_CANDIDATES = 2000;

export function fillForm(params) {
  for (const input of byId("query").elements) {
    if (input.type === "checkbox") input.checked = params.has(input.name);
    else if (input.name) input.value = params.get(input.name) ?? "";
  }
}

export async function showSearch(listing, params, leaving) {
  let request, page;

  /** Returns the new items, or nothing if the reader has left. */
  const addPage = async (pin) => {
    byId("hits").ariaBusy = "true";
    try {
      page = await call("v1/search", { ...request, ...pin });
    } finally {
      byId("hits").ariaBusy = "false";
    }
    if (leaving.aborted) return;
    const items = listing.add(page.receipt, { ...page, request });
    byId("more").hidden = !page.cursor;
    byId("end").replaceChildren(...ending(page, params));
    return items;
  };

  byId("more").onclick = async () => {
    byId("more").disabled = true;
    try {
      (await addPage({ cursor: page.cursor }))?.[0]?.querySelector("button").focus();
    } catch (error) {
      if (!leaving.aborted) byId("end").replaceChildren(notice("error", explain(error, params)));
    }
    byId("more").disabled = false;
  };

  try {
    request = requestOf(params);
    let items = await addPage({ ...firstPin(params), ...(params.has("count") && { total: true, facets: ["court"] }) });
    if (!items) return;
    showStages(page.stages);
    if (params.has("count")) showCounts(page);
    byId("notices").append(...warnings(page.stages));
    if (!params.has("at")) return await noteEmptyCourts(request, page, params, leaving);

    // A link that names its commits runs its search again, under a hold. Seals since can change that ranking.
    const when = time(page.oldest_commit_time);
    byId("notices").prepend(notice("info", `This repeats a search as of ${when}. Seals since then can change its results.`));
    while (items && params.has("cited")) {
      const cited = items[page.hits.findIndex((hit) => hit.id === params.get("cited"))];
      if (cited) return markCited(cited);
      if (!page.cursor) return byId("notices").append(notice("warning", "The cited filing is not among these results."));
      items = await addPage({ cursor: page.cursor });
    }
  } catch (error) {
    if (leaving.aborted) return;
    if (error.stages) showStages(error.stages);
    byId("notices").replaceChildren(notice("error", explain(error, params)));
  }
}

function requestOf(params) {
  return {
    text: params.get("q"),
    filter: filterOf(params),
    syntax: params.has("plain") ? "plain" : undefined,
    candidates: params.has("deep") ? MAX_CANDIDATES : undefined,
    sort: params.get("order") ? { filed: params.get("order") } : undefined,
    snippets: true,
    receipt: true,
    timeout_ms: 20000,
  };
}

function showCounts({ total, facets, facets_cut }) {
  byId("notices").append(notice("info", total === 1 ? "1 filing matches." : `${total.toLocaleString("en")} filings match.`));
  const courts = Object.entries(facets.court).sort(([, a], [, b]) => b - a);
  if (!courts.length) return;
  byId("stages").append(
    element("h2", {}, facets_cut.length ? "The 1,000 courts with most matches" : "Matches by court"),
    table(["Court", "Filings"], courts.map(([court, count]) => [court, count.toLocaleString("en")])),
  );
}

function firstPin(params) {
  if (!params.has("at")) return { session: session(), max_staleness_ms: Number(params.get("limit")) || undefined };
  const isWhole = /^\d+\.\d+\.\d+$/.test(params.get("at")) && params.get("cited") && params.get("rank");
  if (!isWhole) throw new Error(DAMAGED);
  const commits = params.get("at").split(".");
  return { at: Object.fromEntries(INDEXES.map((index, place) => [index, Number(commits[place])])) };
}

/** A misspelt court matches nothing, which the hits of the other courts would hide. */
async function noteEmptyCourts(request, page, params, leaving) {
  for (const court of page.hits.length ? courtsOf(params) : []) {
    const names = spellings(court);
    if (page.hits.some((hit) => [hit.fields.court].flat().some((name) => names.includes(name)))) continue;
    const alone = { ...request, filter: { ...request.filter, court: names }, limit: 1, snippets: false, receipt: false };
    const { hits } = await call("v1/search", alone);
    if (leaving.aborted) return;
    if (!hits.length) byId("notices").append(notice("warning", `No result is from the court “${court}”. Check its spelling.`));
  }
}

/** What follows the last page. */
function* ending(page, params) {
  if (page.cursor) return;
  if (page.cut_at) {
    const deeper = element("a", { href: `#search?${params}&deep=on` }, `list up to ${MAX_CANDIDATES.toLocaleString("en")}`);
    const remedy = page.cut_at < MAX_CANDIDATES && !params.has("at") ? [", or ", deeper] : [];
    yield notice("warning", `The list was cut at ${page.cut_at} candidates, and more filings may match. Narrow the search`, ...remedy, ".");
  } else if (!byId("hits").children.length) {
    const isFiltered = ["court", "from", "to", "field"].some((name) => params.has(name));
    yield notice("info", isFiltered ? "No filing matches the search and its filters." : "No filing matches.");
  }
}

function explain(error, params) {
  if (error.code === "too_stale") {
    const behind = duration(Math.max(...INDEXES.map((index) => error.stages[index].staleness_ms)));
    return `The results would be ${behind} behind the source, which is over your limit. Try later, or set “No staler than” to “any”.`;
  }
  if (error.code === "unavailable") return `Search is not available at the moment. Try again shortly.\n\nFor your operator: ${error.message}`;
  if (error.code !== "view_expired") return error.message;
  if (params.has("at")) return "This link's hold has ended, so its search can't be repeated.";
  return "These results are too old to continue, though they can still be cited. Search again for more.";
}
