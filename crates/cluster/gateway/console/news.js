// The view of what is new since a cited search: every match that has come, or been put again, after its commits.

import { INDEXES, SEARCH_MS } from "./api.js";
import { time } from "./dom.js";
import { describeSearch } from "./filter.js";
import { openLink } from "./receipt.js";
import { showRequest } from "./search.js";

export async function showNews(listing, params, length) {
  const [cited] = (await openLink(listing, params)) ?? [];
  if (!cited) return;
  const { text, syntax, ranking, plurals, passages, filter, same_revision, sort, collapse } = cited.request;
  const stages = INDEXES.map((index) => cited.stages[index]);
  const request = {
    ...{ text, syntax, ranking, plurals, passages, same_revision, collapse },
    filter: filter ?? {},
    sort: sort ?? { filed: "desc" },
    since: stages.map((stage) => stage.commit).join("."),
    elsewhere: true,
    receipt: true,
    timeout_ms: SEARCH_MS,
  };
  const when = time(stages.map((stage) => stage.commit_time).sort().at(-1));
  await showRequest(listing, request, `Filings that have come or changed since the search of ${when} for ${describeSearch(request)}${collapse ? `, one for each ${collapse}` : ""}.`, length);
}
