// How many filings match a search, in all and by court. A seal lowers the count, so it is made again after one.

import { INDEXES, call } from "./api.js";
import { count, element, notice, table } from "./dom.js";
import { describeGroup, joinCourts } from "./filter.js";
import { searchLink } from "./refusal.js";

/** What a search adds to be counted. */
export const COUNTING = { total: true, facets: ["court"] };

/** The counts of one ranking, from its first page's `answer` on. */
export class Counts {
  #params;
  #request;
  #total = Infinity;
  /** The `answer` that says how many of a `total` are folded away. */
  #folding;
  #sentence = notice("info");
  #courts = element("div", {});

  constructor(listing, params, request, answer) {
    const at = Object.fromEntries(INDEXES.map((index) => [index, answer.stages[index].commit]));
    this.#params = params;
    this.#request = { ...request, ...COUNTING, at, limit: 1, elsewhere: false, receipt: false };
    listing.part("notices").append(this.#sentence);
    listing.part("counts").append(this.#courts);
    this.show(answer);
  }

  show({ total, facets, facets_cut }) {
    // At the same commits a count can only fall, so a higher one is an older one.
    if (total > this.#total) return;
    this.#total = total;
    this.#sentence.textContent = total === 1 ? "1 filing matches." : `${count(total)} filings match.`;
    if (this.#request.collapse && total > 1) this.#showFolded(total);
    const courts = Object.entries(facets.court).sort(([, a], [, b]) => b - a);
    if (!courts.length) return this.#courts.replaceChildren();
    this.#courts.replaceChildren(
      element("h2", {}, facets_cut.length ? "The 1,000 courts with most matches" : "Matches by court"),
      table(["Court", "Filings"], courts.map(([name, filings]) => [this.#link(name), count(filings)])),
    );
  }

  /** This takes a pass over every docket, so the list does not wait for it. */
  async #showFolded(total) {
    const outcome = element("span", {}, "it may be shorter");
    this.#sentence.append(` The list has only the first of each ${describeGroup(this.#request)}, so `, outcome, ".");
    if (this.#folding?.total !== total) {
      this.#folding = { total, answer: call("v1/search", { ...this.#request, facets: undefined, folded: true }).catch(() => ({})) };
    }
    const answer = await this.#folding.answer;
    if (answer.total !== total) return;
    outcome.textContent = `${count(answer.folded)} ${answer.folded === 1 ? "is" : "are"} folded away, which leaves ${count(total - answer.folded)}`;
  }

  /** If the commits have expired, the sentence stays. */
  recount() {
    this.#sentence.textContent = "A match has been withheld since the count. Search again for a new one.";
    this.#courts.replaceChildren();
    call("v1/search", this.#request).then((answer) => this.show(answer), () => {});
  }

  #link(name) {
    // A filing may have several courts, and no filter can ask for the searched one and this one together.
    const searched = this.#request.filter.court;
    if (searched !== undefined && ![searched].flat().includes(name)) return name;
    const isInOtherField = typeof searched === "string";
    if (isInOtherField) return searchLink(this.#params, {}, name);
    return searchLink(this.#params, { court: joinCourts([{ name, isExact: true }]) }, name);
  }
}
