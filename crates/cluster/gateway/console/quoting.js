// A hit's passage as a brief quotes it, with a lawyer's citation and its page.

import { SEARCH_MS, call } from "./api.js";
import { fieldFor, titleOf } from "./roles.js";

const PARTS = { dissent: " (dissenting opinion)", concurrence: " (concurring opinion)" };

export const pagesOf = ({ page, last_page }) => (last_page === undefined ? `${page}` : `${page}-${last_page}`);

/** On one line, without page marks, and with single quotation marks for its double ones. */
const quotable = (text) => text.replace(/\s*\[?\*\d+[AB]?\]?(?=\s|$)/g, "").replace(/\s+/g, " ").trim().replace(/["“]/g, (mark) => (mark === "“" ? "‘" : "'")).replaceAll("”", "’");

/** A snippet has no page, so a check finds it: in the first of the filing's reporters that has one. */
async function placeOf(hit, words, citations) {
  const text = citations.map((citation) => `“${words}” ${citation}.`).join("\n\n");
  const checked = await call("v1/check", { text, timeout_ms: SEARCH_MS }).catch(() => ({ citations: [] }));
  const found = checked.citations.filter(({ id, quotation }) => id === hit.id && quotation?.status === "found");
  const { citation, quotation } = found.find(({ quotation }) => quotation.page !== null) ?? found[0] ?? {};
  return { ...quotation, reporter: citation };
}

/** Nothing, if the hit has no passage or no citation. */
export async function quotationOf(hit) {
  const { fields, passages, snippet } = hit;
  const citations = [fields[fieldFor("citation", fields)] ?? []].flat().map(String).filter((citation) => citation.trim());
  const passage = passages?.[0] ?? snippet;
  if (!passage?.text || !citations.length) return;
  const words = quotable(passage.text);
  const place = passages ? passage : await placeOf(hit, words, citations.slice(0, 4));
  const isPaged = place.reporter && (place.page ?? null) !== null;
  const [year] = String(fields[fieldFor("date", fields)] ?? "").match(/^\d{4}/) ?? [];
  const cited = isPaged ? `${place.reporter}, ${pagesOf(place)}` : citations[0];
  return `“${words}” ${titleOf(hit)}, ${cited}${year ? ` (${year})` : ""}${PARTS[place.part] ?? ""}.`;
}
