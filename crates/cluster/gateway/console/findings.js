// Marks a check's findings in its draft. Green is only for what was tested in full and passed.

import { searchAddress } from "./address.js";
import { element, legible } from "./dom.js";
import { unitsOf } from "./marks.js";
import { pagesOf } from "./quoting.js";

const PARTS = { majority: "", dissent: ", in a dissent", concurrence: ", in a concurrence" };
const KINDS = { citation: "it may cite a case", quotation: "it is not clearly from a case" };
const REASONS = {
  name: "the name is missing or in doubt",
  page: "the filing does not show the page",
  year: "the filing does not show the year",
  court: "the filing does not show the court",
  part: "it is another of the case's opinions than the draft says",
  parallel: "its parallel citation is another filing's",
  altered: "brackets or an ellipsis may change its sense",
  other_source: "it is a term, or from no case",
};
const WITHHELD = ["bad", "Withheld: its case is or may be sealed"];

const quotationsOf = ({ quotation, other_quotations = [] }) => [quotation, ...other_quotations].filter(Boolean);
const hasWrongPage = ({ pin }) => Boolean(pin) && pin !== "right";
const isFaulty = (finding) => (finding.status !== "found" && !finding.name_in_doubt) || hasWrongPage(finding);
const overlap = (one, other) => one.start < other.end && other.start < one.end;
const whyUnchecked = ({ kind, reason }) => REASONS[reason] ?? KINDS[kind] ?? "check it yourself";

export const hasFault = (citation) => isFaulty(citation) || "other_year" in citation || quotationsOf(citation).some(isFaulty);

/** Where a citation and its quotations stand in the draft, and nothing of what was found. */
export const placesOf = (citation) => [citation, ...quotationsOf(citation)].map(({ start, end }) => ({ start, end }));

function aboutCitation(finding, isPartly) {
  const { status, other_year, title, id, citation } = finding;
  const link = element("a", { href: searchAddress({ q: citation }) }, title?.slice(0, 120) ?? id);
  if (finding.name_in_doubt) return ["doubtful", "Compare the name: ", link];
  if (status === "name_differs") return ["bad", "Another name: ", link];
  if (status !== "found") return ["bad", "Not found"];
  if (other_year !== undefined) return ["bad", `Wrong year: it is ${other_year} in `, link];
  if (hasWrongPage(finding)) return ["bad", "No such page in ", link];
  return isPartly ? ["doubtful", "Partly checked: ", link] : ["good", "Found: ", link];
}

function aboutQuotation(quotation) {
  const { status, page, part, source } = quotation;
  if (status !== "found") return ["bad", "Words not found", ...(source ? [". The case has: ", element("q", {}, source.text)] : [])];
  const whose = PARTS[part] ?? ", perhaps in a separate opinion";
  if (hasWrongPage(quotation)) return ["bad", `Wrong page: it is at ${pagesOf(quotation)}${whose}`];
  return [whose || page === null ? "doubtful" : "good", `${page === null ? "Quoted, page unknown" : `Quoted at ${pagesOf(quotation)}`}${whose}`];
}

/** Parallel citations share their quotations. A fault is shown first, and then whichever has a page. A case that is not there says least. */
function weightOf(quotation, citation) {
  if (quotation.status !== "found" && !citation.id) return 0;
  return isFaulty(quotation) ? 3 : quotation.page === null ? 1 : 2;
}

/** The draft as nodes. `withheld` has the places of the findings that may not be shown. */
export function markedDraft(draft, citations, unchecked, withheld) {
  const places = new Map();
  const offer = ({ start, end, source }, about, weight = 0) => {
    const key = `${start} ${end}`;
    if (!(places.get(key)?.weight >= weight)) places.set(key, { start, end, source, about, weight });
  };
  for (const place of withheld) offer(place, WITHHELD, 0.5);
  const ofCitations = unchecked.filter(({ kind }) => kind !== "quotation");
  for (const citation of citations) {
    offer(citation, aboutCitation(citation, ofCitations.some((place) => overlap(place, citation))), 1);
    for (const quotation of quotationsOf(citation)) offer(quotation, aboutQuotation(quotation), weightOf(quotation, citation));
  }
  const untested = unchecked.map((place) => ({ ...place, about: ["doubtful", `Not checked: ${whyUnchecked(place)}`] }));
  const unit = unitsOf(draft);
  const all = [...places.values(), ...untested].map((place) => ({ ...place, start: unit(place.start), end: unit(place.end) }));
  all.sort((a, b) => a.start - b.start || b.end - a.end);
  // A quotation may have citations inside it, and a citation a part that was not checked. What reaches further is marked in pieces.
  const nodesOf = (done, until) => {
    const nodes = [];
    while (all.length && all[0].start < until) {
      const place = all.shift();
      const { start, end, about, source } = place;
      if (end > until) {
        const next = all.findIndex((other) => other.start >= until);
        all.splice(next < 0 ? all.length : next, 0, { ...place, start: until });
      }
      const [tone, ...words] = about;
      const [from, to] = [Math.max(start, done), Math.max(done, Math.min(end, until))];
      const title = source ? `The case has: ${legible(source.text)}` : "";
      nodes.push(draft.slice(done, from), element("span", { className: `finding ${tone}`, title }, ...nodesOf(from, to), end <= until && element("small", {}, ...words)));
      done = to;
    }
    return [...nodes, draft.slice(done, until)];
  };
  return nodesOf(0, draft.length);
}
