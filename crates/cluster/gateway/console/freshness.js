// How current an answer is: one sentence, with the commits behind it.

import { INDEXES } from "./api.js";
import { count, duration, element, folded, table, time } from "./dom.js";

/** Past this, staleness is a warning. */
export const STALE_MS = 60_000;

export const stalenessOf = (stages) => Math.max(...INDEXES.map((index) => stages[index].staleness_ms));

/** Two indexes may lack the same filings, so their counts can't be added. */
export const leftOutOf = (stages) => Math.max(...INDEXES.map((index) => stages[index].left_out));

/** The time, in milliseconds, up to which a search's first page lacks nothing that its source had. */
export function currentAsOf({ request, stages }) {
  const all = INDEXES.map((index) => stages[index]);
  const times = all.flatMap((stage) => [stage.commit_time, stage.source_time, stage.missing_since]);
  const oldest = Math.min(...times.filter(Boolean).map(Date.parse));
  // The staleness of old commits includes their age. Otherwise it also tells of a writer whose clock is ahead.
  if (request.at || request.cursor) return oldest;
  return Math.min(oldest, Math.max(...all.map((stage) => Date.parse(stage.commit_time))) - stalenessOf(stages));
}

/** The `sentence`, and whether it is a warning. `age` goes after its time. */
export function describeFreshness(page, age = "") {
  const isStale = stalenessOf(page.stages) > STALE_MS;
  const leftOut = leftOutOf(page.stages);
  const filings = leftOut === 1 ? "1 filing that could rank here is" : `${count(leftOut)} filings that could rank here are`;
  const lack = leftOut ? `, and at least ${filings} left out until fully indexed` : isStale ? ", so later filings may be missing" : "";
  return {
    sentence: `These results are current ${isStale ? "only " : ""}as of ${time(currentAsOf(page))}${age}${lack}.`,
    isWarning: isStale || leftOut > 0,
  };
}

/** `answeredAt` is this browser's time when a new search was answered. With it, the sentence gives its age too. */
export function freshnessView(page, answeredAt) {
  const line = element("p", { className: describeFreshness(page).isWarning ? "notice warning" : "facts" });
  const refresh = () => {
    const ageMs = stalenessOf(page.stages) + Date.now() - answeredAt;
    const age = ageMs < STALE_MS ? "under a minute" : duration(ageMs);
    const { sentence } = describeFreshness(page, answeredAt ? ` (${age} ago)` : "");
    if (line.textContent !== sentence) line.textContent = sentence;
  };
  refresh();
  return { parts: [line, commitsView(page.stages)], refresh };
}

export function commitsView(stages) {
  const row = (index) => {
    const stage = stages[index];
    return [index, stage.commit, time(stage.commit_time), duration(stage.staleness_ms), stage.left_out];
  };
  return folded("Commits", table(["Index", "Commit", "Made", "Behind when searched", "Left out"], INDEXES.map(row)));
}
