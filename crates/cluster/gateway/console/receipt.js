// The view that a citation's link opens.

import { call } from "./api.js";
import { notice } from "./dom.js";
import { describeFilter, describeOptions, describeOrder } from "./filter.js";
import { markCited } from "./listing.js";
import { refusal } from "./refusal.js";

export const DAMAGED = "This link is damaged: it has been cut short or changed. Copy it again, whole.";

export async function showReceipt(listing, params) {
  const say = (kind, message) => listing.part("notices").append(notice(kind, message));
  const rank = Number(params.get("rank"));
  // A link that is copied from a sentence takes its punctuation along. A receipt has only letters, digits, - and _.
  const receipts = params.get("pages")?.replace(/[^\w-]+$/, "").split(".");
  if (!receipts || !Number.isInteger(rank) || rank < 1) return say("error", DAMAGED);
  const pages = [];
  try {
    for (const receipt of receipts) pages.push(await call("v1/receipts/open", { receipt }));
  } catch (error) {
    const isDamaged = error.code === "invalid_request" && error.message.includes("damaged");
    return isDamaged ? say("error", DAMAGED) : listing.part("notices").append(refusal(error));
  }
  // The cited hit is on the last page, unless the link was cut between two receipts.
  const sizes = pages.map((page) => page.hits.length + page.withheld.length);
  const total = sizes.reduce((sum, size) => sum + size);
  if (rank > total || rank <= total - sizes.at(-1)) return say("error", DAMAGED);

  const items = pages.flatMap((page, place) => listing.add(receipts[place], page));
  const { request } = pages[0];
  const filter = describeFilter(request.filter);
  const options = describeOptions(request);
  const search = [`“${request.text ?? "a vector"}”`, filter && `where ${filter}`, describeOrder(request.sort)];
  say("info", `These were the first results for ${search.filter(Boolean).join(", ")}.${options && ` Options: ${options}.`}`);
  listing.showFreshness();

  const withheld = pages.flatMap((page, place) => page.withheld.map((rank) => listing.pages[place].before + rank));
  const others = withheld.filter((other) => other !== rank);
  if (others.length) say("warning", `Results withheld, as they are or may be sealed: ${others.join(", ")}.`);
  const cited = items.find((item) => item.value === rank);
  if (cited) markCited(cited);
  else say("warning", `The cited filing, result ${rank}, is withheld: it has been sealed, or may have been.`);
}
