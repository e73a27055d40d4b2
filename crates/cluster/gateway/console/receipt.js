// The view that a citation's link opens.

import { INDEXES, call, isOutage } from "./api.js";
import { element, notice } from "./dom.js";
import { describeFilter, describeOptions, describeSearch } from "./filter.js";
import { describeFreshness } from "./freshness.js";
import { markCited } from "./listing.js";
import { refusal, refusalWhileTrying } from "./refusal.js";
import { learnRoles } from "./roles.js";

export const DAMAGED = "This link is damaged: it has been cut short or changed. Copy it again, whole.";
const RETRY_MS = 2000;

export const commitsOf = ({ stages }) => INDEXES.map((index) => stages[index].commit).join(".");

function isSameList(one, other) {
  const sought = ({ cursor, limit, session, max_staleness_ms, total, facets, ...rest }) => JSON.stringify(Object.entries(rest).sort());
  return commitsOf(one) === commitsOf(other) && sought(one.request) === sought(other.request);
}

/** Waits out an outage while the reader stays. It then opens every page again, since a hit may have been sealed meanwhile. */
async function openReceipts(listing, receipts) {
  let outage;
  try {
    for (;;) {
      try {
        await learnRoles();
        const pages = [];
        for (const receipt of receipts) pages.push(receipt === null ? undefined : { ...(await call("v1/receipts/open", { receipt })), receipt });
        return pages;
      } catch (error) {
        if (!isOutage(error) || !listing.root.isConnected) throw error;
        if (!outage) listing.part("notices").append((outage = refusalWhileTrying(error)));
        await new Promise((resume) => setTimeout(resume, RETRY_MS));
      }
    }
  } finally {
    outage?.remove();
  }
}

/** The pages of a link's receipts, after which `listing` knows its `first` and `earlier`. If they can't be opened, it says why and returns nothing. */
export async function openLink(listing, params) {
  // A link that is copied from a sentence takes its punctuation along. A receipt has only letters, digits, - and _.
  const receipts = params.get("pages")?.replace(/[^\w-]+$/, "").split(".");
  let problem = notice("error", DAMAGED);
  try {
    if (receipts) {
      const [first, earlier, ...pages] = await openReceipts(listing, [params.get("first"), params.get("since"), ...receipts]);
      if ((!first || isSameList(first, pages[0])) && (!earlier || commitsOf(earlier) === pages[0].request.since)) {
        Object.assign(listing, { first, earlier });
        return pages;
      }
    }
  } catch (error) {
    const isDamaged = error.code === "invalid_request" && error.message.includes("damaged");
    if (!isDamaged) problem = refusal(error);
  }
  listing.part("notices").append(problem);
}

export async function showReceipt(listing, params) {
  const say = (kind, message) => listing.part("notices").append(notice(kind, message));
  const rank = Number(params.get("rank"));
  const before = Number(params.get("before"));
  if (![rank, before].every(Number.isInteger) || rank < 1 || before < 0) return say("error", DAMAGED);
  const pages = await openLink(listing, params);
  if (!pages) return;
  // The cited hit is on the last page, unless the link was cut between two receipts.
  const sizes = pages.map((page) => page.hits.length + page.withheld.length);
  const total = sizes.reduce((sum, size) => sum + size, before);
  if (rank > total || rank <= total - sizes.at(-1)) return say("error", DAMAGED);

  listing.length = before;
  const items = pages.flatMap((page) => listing.add(page.receipt, page));
  const { request, receipt } = listing.first;
  const options = describeOptions(request, listing.earlier);
  const results = before ? `results ${before + 1} to ${total}` : "the first results";
  say("info", `These were ${results} for ${describeSearch(request)}.${options && ` Options: ${options}.`}`);
  if (!request.like) listing.part("understood").append(element("a", { href: `#new?pages=${receipt}` }, "What is new since"));
  listing.showFreshness();

  const withheld = pages.flatMap((page, place) => page.withheld.map((rank) => listing.pages[place].before + rank));
  const others = withheld.filter((other) => other !== rank);
  if (others.length) say("warning", `Results withheld, as they are or may be sealed: ${others.join(", ")}.`);
  const cited = items.find((item) => item.value === rank);
  const sought = describeSearch({ ...request, filter: {} }) + (describeFilter(request.filter) && ", with the filters above");
  if (cited) markCited(cited, `Cited as result ${rank} for ${sought}. ${describeFreshness(listing.first).sentence}`);
  else say("warning", `The cited filing, result ${rank}, is withheld: it has been sealed, or may have been.`);
}
