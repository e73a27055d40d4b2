// A hit's passage as a brief quotes it, with a lawyer's citation, its page and whose opinion it is from.

import { SEARCH_MS, call } from "./api.js";
import { legible } from "./dom.js";
import { readFilings } from "./filing.js";
import { fieldFor, titleOf } from "./roles.js";

const PARTS = { majority: "", dissent: " (dissenting opinion)", concurrence: " (concurring opinion)" };
/** What may be a page's mark, or a cited page as in “2010 WL 3386569, at *3”. */
const STARRED = /\s*\[?(?<!\*)\*(\d+[AB]?)\]?(?=\s|$)/g;
/** What may be a footnote's call, or the author's own as in “(a)[1]”. */
const BRACKETED = /\[(?:\d{1,3}|[*†‡])\]/g;
/** Only a call touches the end of a clause. An abbreviation such as “No.” ends none. */
const CLAUSE_END = /(?:\p{L}{4}|\))[.,;:?!]["”'’]*$/u;
/** A call may touch a word too, as an index does. After a number, a subdivision or an opening quotation mark, it is too likely text. */
const WORD_END = /(?:\p{L}|[^\s][.,;:?!]|[.,;:?!]['’] ")["”'’]*$/u;

export const pagesOf = ({ page, last_page }) => (last_page === undefined ? `${page}` : `${page}-${last_page}`);

const onOneLine = (text) => legible(text).replace(/\s+/g, " ").trim();

/** A star is a mark only if it is the one that begins a page of the passage, or the next page as the passage ends. */
function withoutMarks(text, { page, last_page = page }) {
  const [first, last] = [page, last_page].map((label) => parseInt(label));
  const labels = [...text.matchAll(STARRED)].map(([, label]) => label);
  return text.replace(STARRED, (mark, label, at) => {
    const [number, opens, closes] = [parseInt(label), at === 0, at + mark.length === text.length];
    const isWithin = label === String(page) ? opens : first <= number && number <= last + (closes ? 1 : 0);
    return isWithin && labels.indexOf(label) === labels.lastIndexOf(label) ? "" : mark;
  });
}

/** Whether each `label` in the `whole` filing begins a note or calls one. */
function hasNotesFor(label, whole) {
  const before = whole.split(label).slice(0, -1);
  return 2 * before.filter((text) => text.endsWith("\n")).length === Math.max(1, before.length);
}

/** A call that is left in changes no word, so whatever is in doubt stays. */
function withoutCalls(text, whole) {
  const run = new RegExp(`(?:${BRACKETED.source})+(?![\\p{Ll}\\d])`, "gu");
  return text.replace(run, (labels, at) => {
    const before = text.slice(0, at);
    const areCalls = CLAUSE_END.test(before) || (WORD_END.test(before) && labels.match(BRACKETED).every((label) => hasNotesFor(label, whole)));
    return areCalls ? "" : labels;
  });
}

/** Single quotation marks take the place of double ones, unless one may mean inches or seconds: 5" is not 5'. */
const nested = (text) => (/[\d½¼¾]["”]/.test(text) ? text : text.replaceAll('"', "'").replaceAll("“", "‘").replaceAll("”", "’"));

/** The `words` of a placed passage on one line, without page marks or notes' calls, and whether it `hadCalls`. */
async function quotable(hit, place) {
  const text = withoutMarks(onOneLine(place.text), place).trim().replace(new RegExp(`^${BRACKETED.source} `), "");
  const [filing] = text.match(BRACKETED) ? await readFilings([hit]).catch(() => []) : [];
  const words = withoutCalls(text, filing?.text?.includes(place.text) ? filing.text : "");
  return { words: nested(words), hadCalls: words !== text };
}

/** A check passes over marks and calls in the filing, whatever they are. */
const sought = (text) => onOneLine(text).replace(STARRED, "").replace(/(?<=^|[^\s\d\]])(?:\[(?:\d{1,3}|[*†‡])\])+/g, "").replace(/["“]/g, (mark) => (mark === "“" ? "‘" : "'")).replaceAll("”", "’");

/** The same words to a check, which then can't take any of them for a name, an inner quotation or an alteration. */
const bare = (words) => words.toLowerCase().replace(/[[\]]/g, "").replace(/\.(?!\d)|[‘()…*_]|(?<!\p{L})'/gu, " ").replace(/\s+/g, " ").trim();

/** A snippet has no page, so a check finds it: in the first of the filing's reporters that has one. */
async function placeOf(hit, text, citations) {
  const words = bare(sought(text));
  const draft = citations.map((citation) => `“${words}” ${citation}.`).join("\n\n");
  const checked = await call("v1/check", { text: draft, timeout_ms: SEARCH_MS }).catch(() => ({ citations: [] }));
  const isWhole = ({ start, end }) => end - start === [...words].length;
  const found = checked.citations.filter(({ id, quotation }) => id === hit.id && quotation?.status === "found" && isWhole(quotation));
  const { citation, quotation } = found.find(({ quotation }) => quotation.page !== null) ?? found[0] ?? {};
  return { ...quotation, reporter: citation, text };
}

/** The paragraph of a snippet that has most of its highlights. */
function chiefParagraph({ text, highlights }) {
  let end = 0;
  const paragraphs = text.split(/(?<=\n\n)/).map((words) => {
    const start = end;
    end += [...words].length;
    return { words, marks: highlights.filter(([at]) => at >= start && at < end).length };
  });
  return paragraphs.reduce((best, next) => (next.marks > best.marks ? next : best)).words;
}

/** A snippet may run from one judge's opinion into the next, and then only a piece of it has one author. */
async function placedSnippet(hit, citations) {
  const whole = await placeOf(hit, hit.snippet.text, citations);
  const paragraph = chiefParagraph(hit.snippet);
  if (whole.part || paragraph === whole.text) return whole;
  const piece = await placeOf(hit, paragraph, citations);
  return piece.part || (piece.reporter && !whole.reporter) ? piece : whole;
}

/**
 * The quotation's `text`, and what is `unknown` of it. The text says that too, since it is what goes into a brief.
 * Nothing, if the hit has no passage or no citation.
 */
export async function quotationOf(hit) {
  const { fields, passages, snippet } = hit;
  const citations = [fields[fieldFor("citation", fields)] ?? []].flat().map(String).filter((citation) => citation.trim());
  if (!(passages?.[0] ?? snippet)?.text || !citations.length) return;
  const place = passages?.[0] ?? (await placedSnippet(hit, citations.slice(0, 4)));
  const isPaged = place.reporter && (place.page ?? null) !== null;
  const unknown = [!isPaged && "the page", !Object.hasOwn(PARTS, place.part) && "whether these are the court's words or a separate opinion's"].filter(Boolean).join(", and ");
  const [year] = String(fields[fieldFor("date", fields)] ?? "").match(/^\d{4}/) ?? [];
  const cited = isPaged ? `${place.reporter}, ${pagesOf(place)}` : citations[0];
  const { words, hadCalls } = await quotable(hit, place);
  const omitted = hadCalls ? " (footnote omitted)" : "";
  const text = `“${words}” ${titleOf(hit)}, ${cited}${year ? ` (${year})` : ""}${PARTS[place.part] ?? ""}${omitted}.`;
  return { text: unknown ? `${text} [Unknown: ${unknown}.]` : text, unknown };
}
