// The view of what is new since a cited search: the matches that have come or changed after its commits.

import { SEARCH_MS } from "./api.js";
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
  try {
    const request = {
      ...{ text, syntax, ranking, plurals, passages, same_revision, collapse },
      filter: filter ?? {},
      since: commitsOf(cited),
      sort: sort ?? { [await dateField()]: "desc" },
      elsewhere: true,
      receipt: true,
      timeout_ms: SEARCH_MS,
    };
    const groups = collapse ? `, one for each ${describeGroup(request)}` : "";
    await showRequest(listing, request, `Filings that have come or changed since the search of ${timeOf(cited)} for ${describeSearch(request)}${groups}.`, length);
  } catch (error) {
    listing.part("notices").append(refusal(error));
  }
}
