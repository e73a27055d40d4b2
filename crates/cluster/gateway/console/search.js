// The search view: the form's search, page by page.

import { INDEXES, SEARCH_MS, call, session } from "./api.js";
import { COUNTING, Counts } from "./counts.js";
import { countFilings, showCourts } from "./courts.js";
import { byId, count, element, notice, time } from "./dom.js";
import { CANDIDATES, courtsNamed, courtsOf, describeFilter, exclusionsOf, filterOf, spellings } from "./filter.js";
import { describeFreshness, leftOutOf } from "./freshness.js";
import { markCited } from "./listing.js";
import { DAMAGED } from "./receipt.js";
import { UNAVAILABLE, forOperator, placeOfMistake, refusal, searchLink } from "./refusal.js";
import { nameRelation, showRelation } from "./related.js";
import { dateField, isDateField, learnRoles } from "./roles.js";

const PAGE = 10;
const LARGEST_PAGE = 100;
const lacksGroups = ({ warnings = [] }) => warnings.some(({ code }) => code === "groups_left_out");
const MAX_CANDIDATES = 2000;
/** A search waits out an outage until its deadline. This often meanwhile, the page asks whether there is one. */
const SLOW_MS = 1500;
/** What a link that names its commits has beside the form's controls. */
const OF_A_LINK = ["at", "cited", "rank"];

function betterControl(field) {
  if (field === "court") return " For several courts, use “Courts”.";
  return isDateField(field) ? " For a range of dates, use “Filed from” and “to”." : "";
}

/** Whether the search has words or a filter. The other options alone ask for nothing. */
export const asksForSomething = (params) => ["q", "court", "from", "to", "field", "except", "cites", "like"].some((name) => params.get(name)?.trim());

export function fillForm(params) {
  byId("query").elements.q.setCustomValidity("");
  const named = [...byId("query").elements].filter((input) => input.name);
  for (const input of named) {
    if (input.type === "checkbox") input.checked = params.has(input.name);
    else input.value = params.get(input.name) ?? "";
  }
  // No option applies unseen.
  byId("further").open ||= named.some((input) => byId("further").contains(input) && params.has(input.name));
  showRelation(params);
  showCourts(false);
}

/** An address can be edited to hold what the form can't. Nothing may act unseen, or be dropped. */
function checkFormShows(params) {
  for (const [name, value] of params) {
    const input = [...byId("query").elements].find((input) => input.name && input.name === name);
    const isShown = input ? input.value === value : params.has("at") && OF_A_LINK.includes(name);
    if (isShown) continue;
    if (params.has("at")) throw new Error(DAMAGED);
    throw new Error(`The address has “${name}=${value}”, which this form can't show. Set the search here, and press Search.`);
  }
}

/** Lists the first page, or as many pages as give `length` hits. */
export const showSearch = (listing, params, length = 0) => new Search(listing, params).start(length);

/** The same for a search that the form can't show. `given` has its `request`, a `caption` that says what it is, and its `link`'s parameters. */
export const showRequest = (listing, given, length = 0) => new Search(listing, new URLSearchParams(), given).start(length);

class Search {
  #listing;
  #params;
  #request;
  #caption;
  #link;
  /** The limit on staleness. */
  #limit;
  /** The newest page's answer. */
  #last;
  #counts;
  #maskedWarnings = [];

  constructor(listing, params, { request, caption, link } = {}) {
    this.#listing = listing;
    this.#params = params;
    this.#request = request && { ...request, max_staleness_ms: undefined };
    this.#limit = request?.max_staleness_ms ?? (Number(params.get("limit")) || undefined);
    this.#caption = caption;
    this.#link = link;
    listing.part("more").onclick = () => this.#more();
    listing.onSealed = () => this.#counts?.recount();
  }

  async start(length) {
    const notices = this.#listing.part("notices");
    try {
      checkFormShows(this.#params);
      this.#request ??= await this.#waitFor(notices, requestOf(this.#params));
      this.#maskedWarnings = await this.#waitFor(notices, this.#warningsBesideExclusions());
      const items = this.#addFirst(await this.#askFirst(notices));
      await nameRelation(this.#listing, this.#request);
      await (this.#params.has("at") ? this.#findCited(items) : this.#noteEmptyCourts());
      await this.#noteIdleExclusions();
      while (this.#listing.length < length && this.#last.cursor) this.#add(await this.#ask(notices, { cursor: this.#last.cursor }));
    } catch (error) {
      notices.append(this.#refusal(error));
      if (notices.checkVisibility()) pointAtMistake(error);
    }
  }

  #ask(place, options) {
    return this.#waitFor(place, call("v1/search", { ...this.#request, ...options }));
  }

  /** Tells of an outage in `place` while it waits. */
  async #waitFor(place, answer) {
    const [hits, outage] = [this.#listing.part("hits"), notice("error")];
    let isWaiting = true;
    const timer = setInterval(() => {
      call("readyz").catch((error) => {
        if (!isWaiting || outage.parentNode) return;
        outage.append(UNAVAILABLE, forOperator(error));
        place.append(outage);
      });
    }, SLOW_MS);
    hits.ariaBusy = "true";
    try {
      return await answer;
    } finally {
      isWaiting = false;
      clearInterval(timer);
      outage.remove();
      hits.ariaBusy = "false";
    }
  }

  /** Only a first page has a limit, since the later ones are older. */
  get #staleness() {
    if (this.#request.at) return {};
    return { session: session(), max_staleness_ms: this.#limit };
  }

  /** The courts as they were typed. Each is sought in several spellings, so the cluster's warning of one of those says nothing. */
  get #courts() {
    const { court } = this.#request.filter;
    return this.#caption && Array.isArray(court) ? courtsNamed(court.map(String)) : courtsOf(this.#params);
  }

  #askFirst(place) {
    return this.#ask(place, { ...this.#staleness, ...(this.#params.has("count") && COUNTING) });
  }

  #addFirst(answer, answeredAt = Date.now()) {
    this.#listing.clear();
    if (this.#caption) this.#listing.part("notices").append(notice("info", this.#caption));
    const items = this.#add(answer);
    this.#listing.showFreshness(this.#request.at ? undefined : answeredAt);
    if (answer.understood) this.#listing.part("understood").append("Understood as: ", element("code", {}, answer.understood));
    // What is left out is sought in several spellings, and gets advice of its own for each entry as it was typed.
    const all = (answer.warnings ?? []).filter(({ field }) => !Object.hasOwn(this.#request.filter.$not ?? {}, field));
    all.push(...this.#maskedWarnings);
    // So do the courts, with a list to choose from.
    const warnings = all.filter(({ field }) => field !== "court" || !this.#courts.length);
    this.#listing.part("notices").append(...warnings.map((warning) => this.#warning(warning)));
    // Beside a warning, "0 filings match" would pass for a finding.
    if (this.#params.has("count") && (answer.hits.length || !all.length)) this.#counts = new Counts(this.#listing, this.#params, this.#request, answer);
    return items;
  }

  /** An answer has one warning for a field, and does not say whether it is of the value that is sought or of one left out. */
  async #warningsBesideExclusions() {
    const { $not = {}, ...sought } = this.#request.filter;
    const shared = Object.entries(sought).filter(([field]) => Object.hasOwn($not, field));
    return (shared.length && (await countFilings({ filter: Object.fromEntries(shared) })).warnings) || [];
  }

  #warning({ code, field, message }) {
    const isOtherField = code === "unmatched_value" && typeof this.#request.filter[field] === "string";
    return notice("warning", message, isOtherField && ` “Other field” takes one exact value.${betterControl(field)}`);
  }

  #add(answer) {
    this.#last = answer;
    if (lacksGroups(answer)) this.#listing.part("notices").append(notice("warning", "A seal has taken a docket from this list that still matches. Search again."));
    const items = this.#listing.add(answer.receipt, { ...answer, request: { ...this.#request, ...this.#staleness } });
    this.#listing.part("more").hidden = !answer.cursor;
    this.#listing.part("end").replaceChildren(...this.#ending());
    return items;
  }

  async #more() {
    const [more, end] = ["more", "end"].map((id) => this.#listing.part(id));
    if (this.#listing.part("hits").ariaBusy === "true") return;
    end.replaceChildren();
    try {
      const answer = await this.#ask(end, { cursor: this.#last.cursor, ...(this.#counts && COUNTING) }).catch((error) => {
        if (error.code !== "view_expired" || this.#request.at) throw error;
      });
      if (!answer || lacksGroups(answer)) return await this.#searchAgain();
      this.#counts?.show(answer);
      this.#add(answer)[0]?.focus();
    } catch (error) {
      end.replaceChildren(this.#refusal(error));
      more.scrollIntoView({ block: "nearest" });
    }
  }

  /**
   * Once the commits have expired, or a seal has taken a docket from the list, it needs a new search. A list never mixes
   * two rankings, so this replaces it with the new search, down to a page past the reader's place.
   */
  async #searchAgain() {
    const [listing, end] = [this.#listing, this.#listing.part("end")];
    const answers = [await this.#askFirst(end)];
    const [answeredAt, place] = [Date.now(), listing.length];
    for (let length = answers[0].hits.length; length < place + PAGE && answers.at(-1).cursor; ) {
      // Pages double, since a citation's link holds the whole of its hit's page.
      const limit = Math.min(Math.max(length, PAGE), LARGEST_PAGE, place + PAGE - length);
      answers.push(await this.#ask(end, { cursor: answers.at(-1).cursor, limit }));
      length += answers.at(-1).hits.length;
    }

    const seen = new Set([...listing.part("hits").children].map((item) => item.dataset.id));
    const items = [...this.#addFirst(answers[0], answeredAt), ...answers.slice(1).flatMap((answer) => this.#add(answer))];
    const unseen = items.filter((item) => !seen.has(item.dataset.id));
    const above = unseen.filter((item) => item.value <= place);
    for (const item of above) item.querySelector(".title").after(element("small", { className: "new" }, "New"));
    const news = above.length ? ` ${above.length === 1 ? "1 result above is" : `${above.length} results above are`} marked New.` : "";
    const { sentence, isWarning } = describeFreshness(listing.pages[0]);
    const again = `The search was run again to go on, so the numbers may have changed.${news}`;
    const note = isWarning ? notice("warning", `${again} ${sentence}`) : notice("info", again);
    const next = unseen.find((item) => item.value > place);
    if (next) next.before(note);
    else end.prepend(note);
    next?.focus({ preventScroll: true });
    note.scrollIntoView({ block: "center" });
    await this.#noteEmptyCourts();
    await this.#noteIdleExclusions();
  }

  /** A link that names its commits runs its search again, under a hold. Seals since can change that ranking. */
  async #findCited(items) {
    const notices = this.#listing.part("notices");
    const when = time(this.#last.oldest_commit_time);
    notices.prepend(notice("info", `This repeats a search as of ${when}. Seals since then can change its results.`));
    for (;;) {
      const cited = items.find((item) => item.dataset.id === this.#params.get("cited"));
      if (cited) return markCited(cited, `Cited from a search as of ${when}.`);
      if (!this.#last.cursor) return notices.append(notice("warning", "The cited filing is not among these results."));
      items = this.#add(await this.#ask(notices, { cursor: this.#last.cursor }));
    }
  }

  /** A misspelt court matches nothing, which the hits of the other courts would hide. */
  async #noteEmptyCourts() {
    const { hits } = this.#last;
    for (const court of this.#courts) {
      const names = spellings(court);
      if (hits.some((hit) => [hit.fields.court].flat().some((name) => names.includes(name)))) continue;
      const alone = { ...this.#request, filter: { ...this.#request.filter, court: names }, limit: 1, elsewhere: false, receipt: false };
      if (this.#listing.length && (await call("v1/search", alone)).hits.length) continue;
      const none = `No result is from the court “${court.name}”.`;
      const { total } = await countFilings({ filter: { court: names }, total: true });
      const choose = element("button", { onclick: () => showCourts() }, "List the courts");
      const said = total ? notice("info", none) : notice("warning", `${none} No filing has that court. Check its spelling. `, choose);
      this.#listing.part("notices").append(said);
    }
  }

  /** A misspelt field or value leaves nothing out, which the hits alone would not show. */
  async #noteIdleExclusions() {
    if (!this.#params.get("except")) return;
    for (const { name, typed, sought } of exclusionsOf(this.#params.get("except"))) {
      const { hits, warnings = [] } = await countFilings({ filter: { [name]: sought } });
      if (hits.length) continue;
      const cause = warnings.map(({ message }) => message).join(" ") || "No filing has that value.";
      this.#listing.part("notices").append(notice("warning", `“${name}=${typed}” leaves nothing out. ${cause}`));
    }
  }

  /** What follows the last page. */
  *#ending() {
    const [params, { cursor, cut_at }] = [this.#params, this.#last];
    if (cursor) return;
    if (cut_at) {
      const deeper = searchLink(params, { deep: "on" }, `list up to ${count(MAX_CANDIDATES)}`);
      const remedy = cut_at < MAX_CANDIDATES && !params.has("at") ? [", or ", deeper] : [];
      yield notice("warning", `The list was cut at ${cut_at} candidates, and more filings may match. Narrow the search`, ...remedy, ".");
    } else if (!this.#listing.length) {
      const filter = describeFilter(this.#request.filter);
      if (this.#last.warnings?.some(({ code }) => code === "no_words")) return;
      if (leftOutOf(this.#last.stages)) yield notice("info", "No match can be listed yet. Look again once they are fully indexed.");
      else if (this.#request.since) yield notice("info", "Nothing is new.");
      else yield notice("info", filter ? `No filing matches the search and its filters: ${filter}.` : "No filing matches.");
    }
  }

  #refusal(error) {
    if (error.code === "not_found") return notice("error", "The filing that this search begins from is not available.");
    if (error.code !== "view_expired" || !this.#params.has("at")) return refusal(error, (error.code === "too_stale" && this.#link) || this.#params);
    return notice("error", "This link's hold has ended, so its search can't be repeated.");
  }
}

async function requestOf(params) {
  if (params.get("like") && (params.get("order") || params.has("count"))) {
    throw new Error("Filings like another are listed by how alike they are, so they can't be counted or put in another order.");
  }
  await learnRoles();
  // A link that names its commits must give the hits that it gave when it was made.
  const isAsWritten = params.has("at");
  const date = !isAsWritten && ["from", "to", "order"].some((name) => params.get(name)) ? await dateField() : "filed";
  return {
    text: params.get("q") ?? undefined,
    cites: params.get("cites") || undefined,
    like: params.get("like") || undefined,
    filter: filterOf(params, date),
    syntax: params.has("plain") ? "plain" : undefined,
    ranking: "legal",
    plurals: !params.has("exact") && !isAsWritten,
    forms: true,
    collapse: params.has("collapse") ? ["docket", "court"] : undefined,
    passages: params.has("passages") ? 3 : params.get("cites") ? 1 : undefined,
    candidates: params.has("deep") ? MAX_CANDIDATES : CANDIDATES,
    sort: params.get("order") ? { [date]: params.get("order") } : undefined,
    at: params.has("at") ? commitsOf(params) : undefined,
    elsewhere: true,
    receipt: true,
    timeout_ms: SEARCH_MS,
  };
}

function commitsOf(params) {
  const isWhole = /^\d+\.\d+\.\d+$/.test(params.get("at")) && params.get("cited") && params.get("rank");
  if (!isWhole) throw new Error(DAMAGED);
  const commits = params.get("at").split(".");
  return Object.fromEntries(INDEXES.map((index, place) => [index, Number(commits[place])]));
}

/** Puts the caret where a malformed query goes wrong. */
function pointAtMistake(error) {
  const [place, box] = [placeOfMistake(error), byId("query").elements.q];
  if (place === undefined) return;
  const caret = [...box.value].slice(0, place).join("").length;
  box.focus();
  box.setSelectionRange(caret, caret);
}
