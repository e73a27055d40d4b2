// The view of what is new since a cited search: the matches that have come or changed after its commits.

import { SEARCH_MS } from "./api.js";
import { element } from "./dom.js";
import { describeGroup, describeSearch, timeOf } from "./filter.js";
import { commitsOf, openLink } from "./receipt.js";
import { refusal } from "./refusal.js";
import { dateField } from "./roles.js";
import { showRequest } from "./search.js";

/** Nearly every filing has these, so they say nothing of its subject. */
const SMALL = new Set(
  `a about after against an and any are as at be before by can could did do does ex for from has have how i if in into is it its may must
  no not of on or parte re see should than that the their there this to under was were what when where whether which who why will with would`.split(/\s+/),
);
/** A citation often shortens or drops these words of a party's name. */
const GENERIC = new Set("al america co commonwealth company corp corporation et inc llc ltd people state states u.s united us".split(" "));
/** A query with any of these says itself what it requires. */
const OPERATOR = /["“”„«!*%/+#|{]|\w:\S|\b(?:ti|ci|ju) ?\(|(?:^|\s)-\S|& \p{Ll}|\b(?:AND|OR|NOT)\b/u;
const REPORT = /\d+ \p{L}[\p{L}. ]*(?:\d\p{Ll}+)? \d+/gu;

const wordsOf = (text) => text.toLowerCase().match(/[\p{L}\p{N}]+(?:[-'’.&][\p{L}\p{N}]+)*/gu) ?? [];
const quoted = (words, operator) => words.map((word) => `"${word}"`).join(` ${operator} `);

/**
 * Plain words match a filing that has any one, even `v` or `the`. A ranking buries such matches, and a list by date does not.
 * So a name needs a word of each party, or its citation, and a question all but its small words. Any other query stays as it is.
 */
function narrowed(text, syntax) {
  if (!text || (syntax !== "plain" && OPERATOR.test(text))) return null;
  const telling = (part) => wordsOf(part).filter((word) => word.length > 1 && !SMALL.has(word));
  const sides = text.split(/\s(?:v|vs|versus)\.?\s/i);
  if (sides.length === 2) {
    const names = [sides[0], sides[1].split(REPORT)[0]];
    const parties = names.map((name) => telling(name).filter((word) => !GENERIC.has(word))).filter((words) => words.length);
    const name = parties.map((words) => `(${quoted(words, "OR")})`).join(" /p ");
    return name && { text: [`(${name})`, ...(text.match(REPORT) ?? [])].join(" OR "), syntax: "legal" };
  }
  const words = telling(text);
  const isQuestion = sides.length === 1 && wordsOf(text).some((word) => SMALL.has(word)) && !/\sor\s/.test(text) && !text.match(REPORT);
  return isQuestion && words.length > 0 && { text: quoted(words, "AND"), syntax: "legal", plurals: true };
}

export async function showNews(listing, params, length) {
  const [cited] = (await openLink(listing, params)) ?? [];
  if (!cited) return;
  listing.earlier = cited;
  const { text, syntax, ranking, plurals, passages, filter, same_revision, sort, collapse } = cited.request;
  const narrow = !params.has("any") && narrowed(text, syntax);
  try {
    const request = {
      ...{ text, syntax, ranking, plurals, passages, same_revision, collapse },
      ...narrow,
      filter: filter ?? {},
      since: commitsOf(cited),
      sort: sort ?? { [await dateField()]: "desc" },
      elsewhere: true,
      receipt: true,
      timeout_ms: SEARCH_MS,
    };
    const groups = collapse ? `, one for each ${describeGroup(request)}` : "";
    const caption = element("span", {}, `Filings that have come or changed since the search of ${timeOf(cited)} for ${describeSearch({ ...request, text, syntax, plurals })}${groups}.`);
    const wider = element("a", { href: `#new?any=on&${params}` }, "List those with any of the words");
    if (narrow) caption.append(" Only those that match ", element("code", {}, narrow.text), " are listed. ", wider, ".");
    await showRequest(listing, request, caption, length);
  } catch (error) {
    listing.part("notices").append(refusal(error));
  }
}
