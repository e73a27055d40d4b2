// The view of what is new since a cited search: the matches that have come or changed after its commits.

import { SEARCH_MS, call } from "./api.js";
import { element, notice } from "./dom.js";
import { describeGroup, describeSearch, timeOf } from "./filter.js";
import { commitsOf, openLink } from "./receipt.js";
import { refusal } from "./refusal.js";
import { dateField } from "./roles.js";
import { showRequest } from "./search.js";

export async function showNews(listing, params, length) {
  const [cited] = (await openLink(listing, params)) ?? [];
  if (!cited) return;
  listing.earlier = cited;
  const { text, syntax, ranking, plurals, passages, filter, same_revision, sort, collapse } = cited.request;
  const sought = { text, syntax, ranking, plurals, same_revision, filter: filter ?? {}, since: commitsOf(cited), timeout_ms: SEARCH_MS };
  try {
    const request = {
      ...sought,
      relevant: Boolean(text) && !params.has("all"),
      passages,
      collapse,
      sort: sort ?? { [await dateField()]: "desc" },
      elsewhere: true,
      receipt: true,
    };
    const groups = collapse ? `, one for each ${describeGroup(request)}` : "";
    await showRequest(listing, request, `Filings that have come or changed since the search of ${timeOf(cited)} for ${describeSearch(request)}${groups}.`, length);
    if (request.relevant && listing.first) await noteOtherMatches(listing, sought, cited.receipt);
  } catch (error) {
    listing.part("notices").append(refusal(error));
  }
}

/** What the list passes over is never left out in silence. */
async function noteOtherMatches(listing, sought, receipt) {
  const at = Object.fromEntries(Object.entries(listing.first.stages).map(([index, stage]) => [index, stage.commit]));
  const total = async (relevant) => (await call("v1/search", { ...sought, relevant, at, total: true, limit: 1 })).total;
  const [listed, all] = [await total(true), await total(false)];
  if (all <= listed) return;
  const link = element("a", { href: `#new?all=on&pages=${receipt}` }, "List those too");
  listing.part("notices").append(notice("info", "Filings that have only a few of the search's words are not listed. ", link, "."));
}
