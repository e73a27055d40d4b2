// One filing's full text.

import { call } from "./api.js";
import { element, marked, notice, showDialog } from "./dom.js";

export const titleOf = (hit) => String(hit.fields.title ?? hit.id);

/**
 * Shows the revision that the search ranked, or if that commit is not kept, the current one. Returns false if there
 * is no text to show.
 */
export async function showFiling(hit, commit) {
  const read = async (at) => (await call("v1/indexes/keyword/read", { ids: [hit.id], at })).documents[0];
  // A restored cluster has none of the old one's commits, and refuses them as invalid.
  const isGone = (error) => ["view_expired", "invalid_request"].includes(error.code);
  const filing = await read(commit).catch((error) => (isGone(error) ? read() : Promise.reject(error)));
  if (filing.text === undefined) return false;
  const { title, ...fields } = filing.fields;
  const facts = [["id", filing.id], ["revision", filing.revision], ...Object.entries(fields)];
  const article = element("article", {}, ...withSnippetMarked(filing.text, hit.snippet));
  showDialog(
    element("h2", {}, titleOf(filing)),
    filing.revision !== hit.revisions.keyword &&
      notice("warning", `This is revision ${filing.revision}. The search ranked revision ${hit.revisions.keyword}.`),
    element("p", { className: "facts" }, facts.map(([name, value]) => `${name}: ${value}`).join(" · ")),
    article,
  );
  if (filing.revision === hit.revisions.keyword) article.querySelector("mark")?.scrollIntoView({ block: "center" });
  return true;
}

function withSnippetMarked(text, snippet) {
  const start = snippet ? text.indexOf(snippet.text) : -1;
  return start < 0 ? [text] : [text.slice(0, start), ...marked(snippet), text.slice(start + snippet.text.length)];
}
