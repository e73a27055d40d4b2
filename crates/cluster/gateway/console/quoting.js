// A hit's passage as a brief quotes it, with a lawyer's citation, its page and whose opinion it is from.

import { SEARCH_MS, call } from "./api.js";
import { legible } from "./dom.js";
import { fieldFor, titleOf } from "./roles.js";

const PARTS = { majority: "", dissent: " (dissenting opinion)", concurrence: " (concurring opinion)" };
const PAGE_MARK = /\s*\[?\*\d+[AB]?\]?(?=\s|$)/g;
/** It touches the word before it, or begins its note. One that follows a digit is a section's, as in ¶ 12.07[2]. */
const NOTE_CALL = /(?<=^|[^\s\d\]])(?:\[(?:\d{1,3}|[*†‡])\])+/g;

export const pagesOf = ({ page, last_page }) => (last_page === undefined ? `${page}` : `${page}-${last_page}`);

/** On one line, without page marks or notes' calls, and with single quotation marks for its double ones. */
const quotable = (text) => legible(text).replace(PAGE_MARK, "").replace(NOTE_CALL, "").replace(/\s+/g, " ").trim().replace(/["“]/g, (mark) => (mark === "“" ? "‘" : "'")).replaceAll("”", "’");

/** The same words to a check, which then can't take any of them for a name, an inner quotation or an alteration. */
const bare = (words) => words.toLowerCase().replace(/[[\]]/g, "").replace(/\.(?!\d)|[‘()…*_]|(?<!\p{L})'/gu, " ").replace(/\s+/g, " ").trim();

/** A snippet has no page, so a check finds it: in the first of the filing's reporters that has one. */
async function placeOf(hit, text, citations) {
  const words = bare(quotable(text));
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
  const omitted = place.text.search(NOTE_CALL) > 0 ? " (footnote omitted)" : "";
  const text = `“${quotable(place.text)}” ${titleOf(hit)}, ${cited}${year ? ` (${year})` : ""}${PARTS[place.part] ?? ""}${omitted}.`;
  return { text: unknown ? `${text} [Unknown: ${unknown}.]` : text, unknown };
}
