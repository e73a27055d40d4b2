// Leads from one filing to others: those that it cites, those that cite it, and those like it.

import { searchAddress } from "./address.js";
import { SEARCH_MS, call } from "./api.js";
import { byId, element } from "./dom.js";
import { unitsOf } from "./marks.js";
import { fieldFor, titleOf } from "./roles.js";

/** What each key of a search means, before the filing's name. */
export const RELATIONS = { cites: "filings that cite", like: "filings like" };
/** A title is taken away if it can't be checked in this time. */
const PATIENCE_MS = 3000;

export function relatedLinks({ id, fields }) {
  const isCitable = String(fields[fieldFor("citation", fields)] ?? "").trim();
  return element(
    "span",
    { className: "related" },
    isCitable ? element("a", { href: searchAddress({ cites: id, order: "desc", count: "on" }) }, "Cited by") : null,
    element("a", { href: searchAddress({ like: id }) }, "More like this"),
  );
}

/** Shows in the form which filing its search begins from, with a way to drop that. */
export function showRelation(params) {
  const keys = Object.keys(RELATIONS).filter((key) => params.get(key));
  const drop = () => {
    for (const key of keys) byId("query").elements[key].value = "";
    byId("relation").replaceChildren();
    byId("query").elements.q.focus();
  };
  const said = `Only ${keys.map((key) => `${RELATIONS[key]} ${params.get(key)}`).join(", and ")} `;
  byId("relation").replaceChildren(...(keys.length ? [said, element("button", { type: "button", onclick: drop }, "Drop this")] : []));
}

/** Names that filing above the list, for as long as the cluster shows it. */
export async function nameRelation(listing, request) {
  const key = Object.keys(RELATIONS).find((key) => request[key]);
  if (!key) return;
  let asked = 0;
  listing.onChecked = async () => {
    const turn = ++asked;
    const [filing] = await call("v1/indexes/keyword/read", { ids: [request[key]] }, PATIENCE_MS).then(({ documents }) => documents, () => [{}]);
    // A slow answer must not bring back what a later one took away.
    if (turn < asked && filing.text !== undefined) return;
    listing.part("subject").textContent = filing.text === undefined ? "" : `${key === "cites" ? "Citing" : "Like"}: ${titleOf(filing)}`;
  };
  await listing.onChecked();
}

/** Makes each case citation in `article`, whose text is `text`, a link that finds the case. A text that is too long gets none. */
export async function linkCitations(article, { id, text }) {
  if (!/\d/.test(text)) return;
  const { citations } = await call("v1/check", { text, timeout_ms: SEARCH_MS }).catch(() => ({ citations: [] }));
  const unit = unitsOf(text);
  const walker = document.createTreeWalker(article, NodeFilter.SHOW_TEXT);
  const nodes = [];
  for (let start = 0; walker.nextNode(); start += walker.currentNode.length) nodes.push({ node: walker.currentNode, start });
  // From the end, so that splitting a node moves nothing that is still to come.
  for (const citation of citations.filter((citation) => citation.id !== id).reverse()) {
    const [start, end] = [unit(citation.start), unit(citation.end)];
    while (nodes.length) {
      const { node, start: first } = nodes.at(-1);
      if (first < end && first + node.length > start) {
        if (first + node.length > end) node.splitText(end - first);
        const cited = node.splitText(Math.max(0, start - first));
        const link = element("a", { href: searchAddress({ q: citation.citation }) });
        cited.replaceWith(link);
        link.append(cited);
      }
      if (first <= start) break;
      nodes.pop();
    }
  }
}
