// A list of hits, with the receipt of each of its pages. It has its own nodes, so it stays whole while another shows.
//
// The receipts tell what has been sealed. They are opened all the while that the list is shown, and before a filing
// is opened or cited. A hit that they withhold leaves the list, and the others keep their numbers.
//
// A receipt speaks only for the text that was ranked. Any other stays open only while the cluster still gives it.

import { SEARCH_MS, call, isOutage } from "./api.js";
import { citationView } from "./citation.js";
import { refreshCourts } from "./courts.js";
import { showDialog } from "./dialog.js";
import { byId, element, notice, spelledOut } from "./dom.js";
import { filingView, isSameFiling, readFilings } from "./filing.js";
import { freshnessView } from "./freshness.js";
import { highlighted, marked, termsOf } from "./marks.js";
import { pagesOf } from "./quoting.js";
import { refusalWhileTrying } from "./refusal.js";
import { relatedLinks } from "./related.js";
import { fieldFor, titleOf } from "./roles.js";
import { SealWatch } from "./watch.js";

const OTHER_FIELDS_SHOWN = 4;
/** Longer than any one case's name. Some titles list hundreds of joined cases. */
const TITLE_CHARACTERS = 400;
const FIELD_CHARACTERS = 100;
const REASONS = new Map([
  ["cited_case", "The cited case"],
  ["named_case", "The named case"],
  ["similar_name", "A similar name"],
  ["name_differs", "Has the citation, under another name"],
  ["has_citation", "Has the citation"],
  ["has_parallel_citation", "Has a parallel citation"],
]);
const SEALED = "This filing is withheld: it has been sealed, or may have been.";
const GONE = "This filing's text is no longer available. It may have been sealed.";
const REPLACED = "This filing was changed while it was open. This is its new text.";

const shortened = (text, most) => (text.length > most ? `${text.slice(0, most).toWellFormed()}…` : text);
const quoted = (passage, ...labels) => element("p", { className: "snippet" }, ...labels, ...marked(passage.text, highlighted(passage)));

/** Whose words a passage has, and where they are: “Dissent · 128 S. Ct. 2783 · At 2827”. */
function sourceOf(passage) {
  const part = passage.part && element("b", { className: `part ${passage.part}` }, `${passage.part[0].toUpperCase()}${passage.part.slice(1)} · `);
  const pages = passage.page === null ? "No page" : `At ${pagesOf(passage)}`;
  return [part, passage.reporter && element("cite", {}, `${passage.reporter} · `), element("small", {}, `${pages}: `)];
}

/** The few fields that tell most about a hit, apart from its title. */
function factsOf({ fields }) {
  const first = ["court", fieldFor("date", fields), "docket", fieldFor("citation", fields)];
  const names = [...new Set([...first, ...Object.keys(fields)])].filter((name) => name !== fieldFor("title", fields) && String(fields[name] ?? "").trim());
  return names.slice(0, OTHER_FIELDS_SHOWN).map((name) => shortened(`${name}: ${spelledOut(fields[name])}`, FIELD_CHARACTERS));
}

/** A receipt does not say how its query was read, so that is asked when a filing is first opened. */
async function termsOfPage(page) {
  const { text, syntax, plurals } = page.request;
  const ask = () => call("v1/search", { text, syntax, plurals, forms: true, keyword_only: true, limit: 1, timeout_ms: SEARCH_MS });
  // Today's grammar may refuse an old link's query.
  if (text) page.reading ??= await ask().then(readingOf, (error) => (isOutage(error) ? Promise.reject(error) : undefined));
  return termsOf({ understood: text, ...page.reading, syntax });
}

const readingOf = ({ understood, forms }) => forms && { understood, forms };

/** Each is a paragraph. Joined to the one before, it would read as one quotation with an omission. */
function quotations({ passages, snippet }) {
  if (passages) return passages.map((passage) => quoted(passage, ...sourceOf(passage)));
  return snippet ? [quoted(snippet), ...(snippet.elsewhere ?? []).map((passage) => quoted(passage, element("small", {}, "Elsewhere: ")))] : [];
}

/** A check that reads the `shown` filing again, and puts what it finds in the dialog if that differs. */
function keepingCurrent(shown, hit, terms, isStillOpen) {
  let [asked, answered] = [0, 0];
  return async () => {
    const turn = ++asked;
    const [current] = await readFilings([hit]);
    // A slow answer must not bring back what a later one took away.
    if (turn < answered || !isStillOpen()) return;
    answered = turn;
    if (isSameFiling(shown, current)) return;
    shown = current;
    const parts = current.text === undefined ? [notice("warning", GONE)] : filingView(current, hit, terms, REPLACED).parts;
    byId("dialog-body").replaceChildren(...parts.filter(Boolean));
    byId("dialog").scrollTop = 0;
  };
}

export class Listing {
  root = byId("listing").content.firstElementChild.cloneNode(true);
  /** Each has its `receipt`, `request`, `stages`, the number of hits `before` it, and its `items` by rank. */
  pages = [];
  /** The search's first page, which has its limit on staleness and its freshness. A link may know it and not list it. */
  first;
  /** For a list of what is new, a page of the search since which it is. */
  earlier;
  /** How many hits the pages had, the withheld ones too. */
  length = 0;
  /** Where the reader was on leaving it. */
  scrollY = 0;
  watch = new SealWatch(this.root, {
    pages: () => this.#pagesOnShow(),
    isInDialog: (page) => this.#isInDialog(page),
    onWithheld: (page, ranks) => this.#drop(page, ranks),
    checkDialog: (page) => this.#isInDialog(page) && this.#opened.check?.(),
    onChecked: () => {
      this.#opened?.retry?.();
      this.onChecked();
    },
  });
  /** Called when hits have left the list. */
  onSealed = () => {};
  /** Called after each round of checks for seals. */
  onChecked = () => {};
  #freshness;
  /** The `page` and `rank` of the hit that the dialog was last opened for, its `filingId`, any `check` of its text, and in an outage a `retry`. */
  #opened;
  /** What opens each item's filing. */
  #openers = new WeakMap();

  part(id) {
    return this.root.querySelector(`#${id}`);
  }

  clear() {
    for (const id of ["notices", "understood", "freshness", "counts", "hits", "end"]) this.part(id).replaceChildren();
    this.pages = [];
    this.first = undefined;
    this.length = 0;
  }

  /** Returns the new items. */
  add(receipt, { request, hits, stages, withheld = [], ...answer }) {
    const page = { receipt, request, stages, reading: readingOf(answer), before: this.length, items: new Map() };
    const ranks = Array.from({ length: hits.length + withheld.length }, (_, place) => place + 1);
    for (const [place, rank] of ranks.filter((rank) => !withheld.includes(rank)).entries()) {
      page.items.set(rank, this.#item(hits[place], rank, page));
    }
    this.pages.push(page);
    this.first ??= page;
    this.length += ranks.length;
    const items = [...page.items.values()];
    this.part("hits").append(...items);
    return items;
  }

  showFreshness(answeredAt) {
    this.#freshness = freshnessView(this.first, answeredAt);
    this.part("freshness").replaceChildren(...this.#freshness.parts);
  }

  refreshAge() {
    this.#freshness?.refresh();
  }

  /** The id of the filing that is open, if one is. */
  get openId() {
    const { page, rank, filingId } = this.#opened ?? {};
    return page && this.#isInDialog(page) && page.items.has(rank) ? filingId : undefined;
  }

  /** Opens the filing with this id, if it is listed. */
  async reopen(id) {
    const item = this.pages.flatMap((page) => [...page.items.values()]).find((item) => item.dataset.id === id);
    await this.#openers.get(item)?.();
  }

  #isInDialog(page) {
    return this.root.isConnected && byId("dialog").open && this.#opened?.page === page;
  }

  /** The dialog's page may have left the list, if the search was run again. */
  #pagesOnShow() {
    const page = this.#opened?.page;
    return page && this.#isInDialog(page) ? [...new Set([...this.pages, page])] : this.pages;
  }

  #drop(page, ranks) {
    const sealed = ranks.filter((rank) => page.items.has(rank));
    if (sealed.length) {
      this.onSealed();
      refreshCourts();
    }
    for (const rank of sealed) {
      const item = page.items.get(rank);
      if (this.#isInDialog(page) && this.#opened.rank === rank) byId("dialog-body").replaceChildren(notice("warning", SEALED));
      if (this.root.contains(item)) {
        const said = `Result ${item.value} is withheld, as it is or may be sealed.`;
        // The reader may be at the top of the list or at the hit, so both places say it.
        this.part("notices").append(notice("warning", said));
        item.before(notice("warning", said));
      }
      item.remove();
      page.items.delete(rank);
    }
  }

  #item(hit, rank, page) {
    const warning = (text) => ({ parts: [notice("warning", text)] });
    const isUnsealed = () => this.watch.check(page).then(() => page.items.has(rank));
    // `failed` is the opening that this one repeats.
    const show = async (view, failed) => {
      // The dialog gives the focus back to this. On a button, Space would then press it and not scroll.
      if (!failed) item.focus({ preventScroll: true });
      item.ariaBusy = "true";
      const made = await isUnsealed().then((isSo) => isSo && view()).catch((error) => ({ parts: [refusalWhileTrying(error)], error }));
      item.ariaBusy = "false";
      // Meanwhile the reader may have gone elsewhere, or another check have found a seal.
      if (!this.root.checkVisibility()) return;
      const { parts, jump, error, filing, terms } = page.items.has(rank) ? made : warning(SEALED);
      const isStillOpen = (opened) => this.#opened === opened && this.#isInDialog(page);
      if (failed && !isStillOpen(failed)) return;
      const opened = (this.#opened = { page, rank, filingId: view === open ? hit.id : undefined });
      if (error && isOutage(error)) {
        opened.retry = () => {
          opened.retry = undefined;
          if (isStillOpen(opened)) show(view, opened);
        };
        // The dialog already tells of the outage.
        if (failed) return;
      }
      if (filing && !filing.isRanked) opened.check = keepingCurrent(filing, hit, terms, () => isStillOpen(opened) && page.items.has(rank));
      if (!showDialog(() => show(view), ...parts)) jump?.();
    };
    const open = async () => {
      const terms = await termsOfPage(page);
      const [filing] = await readFilings([hit], page.stages.keyword.commit);
      if (filing.text !== undefined) return { ...filingView(filing, hit, terms), filing, terms };
      await this.watch.check(page);
      return warning("This cluster does not have the filing's text.");
    };
    const { pages, first = page, earlier } = this;
    const cite = () => citationView(hit, page.before + rank, { pages: pages.slice(0, pages.indexOf(page) + 1), first, earlier }, isUnsealed);

    const facts = [hit.id, ...factsOf(hit)];
    const item = element(
      "li",
      { value: page.before + rank, tabIndex: -1 },
      element("button", { className: "title", onclick: () => show(open) }, shortened(titleOf(hit), TITLE_CHARACTERS)),
      REASONS.has(hit.reason) && element("small", { className: "reason" }, REASONS.get(hit.reason)),
      element("p", { className: "facts" }, ...facts.flatMap((fact) => [" · ", element("span", {}, fact)]).slice(1)),
      ...quotations(hit),
      element("button", { onclick: () => show(cite) }, "Cite"),
      relatedLinks(hit),
    );
    item.dataset.id = hit.id;
    this.#openers.set(item, () => show(open));
    return item;
  }
}

/** The scroll takes the top of the page out of view, so `caption` says there what was searched for, and when. */
export function markCited(item, caption) {
  item.prepend(element("p", { className: "caption" }, element("small", {}, caption)));
  item.className = "cited";
  item.focus({ preventScroll: true });
  item.scrollIntoView({ block: "center" });
}
