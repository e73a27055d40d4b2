// The list of hits on the page, with the receipt of each of its pages.
//
// The page can't know of a seal until it asks. So it opens a hit's receipt before it shows or cites the filing, and
// all its receipts whenever the reader comes back to it. A hit that they withhold leaves the list, and the others
// keep their numbers.

import { INDEXES, call } from "./api.js";
import { showCitation } from "./citation.js";
import { byId, duration, element, marked, notice, showDialog, table, time } from "./dom.js";
import { showFiling, titleOf } from "./filing.js";

const OTHER_FIELDS_SHOWN = 4;
/** Past this, staleness is a warning and not only a figure. */
const STALE_MS = 60_000;

export const openReceipt = (receipt) => call("v1/receipts/open", { receipt });

export class Listing {
  /** Each has its `receipt`, `request`, `stages`, the number of hits `before` it, and its `items` by rank. */
  pages = [];
  /** How many hits the pages had, the withheld ones too. */
  length = 0;

  constructor() {
    for (const id of ["notices", "hits", "stages", "end"]) byId(id).replaceChildren();
    byId("more").hidden = true;
  }

  add(receipt, { request, hits, stages, withheld = [] }) {
    const page = { receipt, request, stages, before: this.length, items: new Map() };
    const ranks = Array.from({ length: hits.length + withheld.length }, (_, place) => place + 1);
    for (const [place, rank] of ranks.filter((rank) => !withheld.includes(rank)).entries()) {
      page.items.set(rank, this.#item(hits[place], rank, page));
    }
    this.pages.push(page);
    this.length += ranks.length;
    byId("hits").append(...page.items.values());
    return [...page.items.values()];
  }

  /** Takes the hits that have been sealed off the page. */
  async dropSealed(pages = this.pages) {
    for (const page of pages) {
      for (const rank of (await openReceipt(page.receipt)).withheld) {
        const item = page.items.get(rank);
        if (!item) continue;
        if (item.isConnected) {
          byId("dialog").close();
          byId("notices").append(notice("warning", `Result ${item.value} has been sealed, and is not shown.`));
        }
        item.remove();
        page.items.delete(rank);
      }
    }
  }

  #item(hit, rank, page) {
    const unlessSealed = (show) => async () => {
      try {
        await this.dropSealed([page]);
        if (page.items.has(rank)) await show();
        else showDialog(notice("warning", "This filing has been sealed."));
      } catch (error) {
        showDialog(notice("error", error.message));
      }
    };
    const open = async () => {
      if (await showFiling(hit, page.stages.keyword.commit)) return;
      await this.dropSealed([page]);
      showDialog(notice("warning", page.items.has(rank) ? "This cluster does not have the filing's text." : "This filing has been sealed."));
    };
    const cite = () => showCitation(hit, page.before + rank, this.pages.slice(0, this.pages.indexOf(page) + 1));
    const facts = Object.entries(hit.fields).filter(([name]) => name !== "title").slice(0, OTHER_FIELDS_SHOWN);
    return element(
      "li",
      { value: page.before + rank },
      element("button", { className: "title", onclick: unlessSealed(open) }, titleOf(hit)),
      element("p", { className: "facts" }, [hit.id, ...facts.map(([name, value]) => `${name}: ${value}`)].join(" · ")),
      hit.snippet && element("p", { className: "snippet" }, ...marked(hit.snippet)),
      element("button", { onclick: unlessSealed(cite) }, "Cite"),
    );
  }
}

export function markCited(item) {
  item.className = "cited";
  item.scrollIntoView({ block: "center" });
}

export function showStages(stages) {
  const row = (index) => [index, stages[index].commit, duration(stages[index].staleness_ms), stages[index].left_out];
  byId("stages").replaceChildren(
    element("h2", {}, `Answered from ${time(stages.keyword.commit_time)}`),
    table(["Stage", "Commit", "Age", "Left out"], INDEXES.map(row)),
    element("small", {}, "Age is how far each index could have been behind its source when this was answered."),
  );
}

/** What the reader must know about filings that the list may lack. */
export function* warnings(stages) {
  const all = INDEXES.map((index) => stages[index]);
  if (all.some((stage) => stage.staleness_ms > STALE_MS)) {
    const [oldest] = all.flatMap((stage) => [stage.commit_time, stage.source_time, stage.missing_since]).filter(Boolean).sort();
    yield notice("warning", `These results are complete only up to ${time(oldest)}. Later filings may be missing.`);
  }
  const lacking = INDEXES.filter((index) => stages[index].left_out);
  if (lacking.length) {
    // Two indexes may lack the same filings, so their counts can't be added.
    const count = Math.max(...all.map((stage) => stage.left_out));
    const [filings, them] = count === 1 ? ["1 filing that could rank here was", "it"] : [`${count} filings that could rank here were`, "them"];
    yield notice("warning", `At least ${filings} left out, because the ${lacking.join(" or ")} index had not received ${them}.`);
  }
}
