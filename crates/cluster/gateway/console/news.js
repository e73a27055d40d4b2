// The view of what is new since a cited search: the matches that have come or changed after its commits.

import { SEARCH_MS } from "./api.js";
import { describeGroup, describeSearch, timeOf } from "./filter.js";
import { commitsOf, openLink } from "./receipt.js";
import { refusal } from "./refusal.js";
import { dateField } from "./roles.js";
import { showRequest } from "./search.js";

/** Any one of several plain words is a match, so some matches are far better than others. */
const isQuestion = ({ text = "", syntax }) => /\S\s+\S/.test(text) && (syntax === "plain" || !/["“”]|\b(AND|OR|NOT)\b|\s[/+]\w|^[\d§]/.test(text));

export async function showNews(listing, params, length) {
  const [cited] = (await openLink(listing, params)) ?? [];
  if (!cited) return;
  listing.earlier = cited;
  const { text, cites, syntax, ranking, plurals, passages, filter, same_revision, sort, collapse, max_staleness_ms, tolerate_missing } = cited.request;
  const isBestFirst = !sort && ranking === "legal" && isQuestion(cited.request);
  try {
    if (cited.request.like || cited.citations) throw new Error("Only a search by words or filters can list what is new.");
    const request = {
      ...{ text, cites, syntax, ranking, plurals, passages, same_revision, collapse, tolerate_missing },
      max_staleness_ms: params.has("stale") ? undefined : max_staleness_ms,
      filter: filter ?? {},
      since: commitsOf(cited),
      sort: sort ?? (isBestFirst ? undefined : { [await dateField()]: "desc" }),
      elsewhere: true,
      receipt: true,
      timeout_ms: SEARCH_MS,
    };
    const groups = collapse ? `, one for each ${describeGroup(request)}` : "";
    const caption = `Filings that have come or changed since the search of ${timeOf(cited)} for ${describeSearch(request)}${isBestFirst ? ", best first" : ""}${groups}.`;
    await showRequest(listing, { request, caption, link: params }, length);
  } catch (error) {
    listing.part("notices").append(refusal(error));
  }
}
