// One filing's full text.

import { call } from "./api.js";
import { element, notice, spelledOut } from "./dom.js";
import { highlighted, marked, placesOf } from "./marks.js";
import { linkCitations, relatedLinks } from "./related.js";
import { fieldFor, titleOf } from "./roles.js";

const UNCHECKED = "This is the current text. The one that the search ranked is no longer kept, so a correction since then can't be ruled out.";

/**
 * Each hit's filing as the search ranked it, or if no commit is given or that one is not kept, as it is. A sealed one has no `text`.
 * Only one that `isRanked` surely has the ranked text, since a correction may keep the revision.
 */
export function readFilings(hits, commit) {
  const read = async (at) => {
    const { documents } = await call("v1/indexes/keyword/read", { ids: hits.map((hit) => hit.id), at });
    return documents.map((filing, place) => ({ ...filing, isRanked: at !== undefined && filing.revision === hits[place].revisions.keyword }));
  };
  // A restored cluster has none of the old one's commits, and refuses them as invalid.
  const isGone = (error) => ["view_expired", "invalid_request"].includes(error.code);
  return read(commit).catch((error) => (isGone(error) ? read() : Promise.reject(error)));
}

const spelled = (fields = {}) => JSON.stringify(Object.entries(fields).sort(([a], [b]) => (a < b ? -1 : 1)));

export const isSameFiling = (one, other) => one.revision === other.revision && one.text === other.text && spelled(one.fields) === spelled(other.fields);

/** Says how a filing is known to differ from its hit, if it is. */
function changeOf({ revision, text, fields }, hit) {
  if (revision !== hit.revisions.keyword) return `This is revision ${revision}. The search ranked revision ${hit.revisions.keyword}.`;
  const hasChanged = !text.includes(hit.snippet?.text ?? "") || spelled(fields) !== spelled(hit.fields);
  return hasChanged && `This filing has been changed since the search ranked it, although it is still revision ${revision}.`;
}

/** The `parts` of a dialog that shows the filing, and `jump`, which then scrolls it to the hit's snippet. `news` goes before any other warning. */
export function filingView(filing, hit, terms, news) {
  const { [fieldFor("title", filing.fields)]: title, ...fields } = filing.fields;
  const facts = [["id", filing.id], ["revision", filing.revision], ...Object.entries(fields)];
  const change = !filing.isRanked && changeOf(filing, hit);
  const start = hit.snippet ? filing.text.indexOf(hit.snippet.text) : -1;
  const nodes = marked(filing.text, [...(start < 0 ? [] : highlighted(hit.snippet, start)), ...placesOf(terms, filing.text)]);
  const article = element("article", {}, ...nodes);

  linkCitations(article, filing);

  const marks = [...article.children];
  let current = -1;
  const position = element("small", { role: "status" });
  const goTo = (place) => {
    marks[current]?.classList.remove("current");
    current = (place + marks.length) % marks.length;
    marks[current].className = "current";
    marks[current].scrollIntoView({ block: "center" });
    position.textContent = `${current + 1} of ${marks.length}`;
  };
  const step = (label, by) => element("button", { onclick: () => goTo(current + by) }, label);

  // The jump scrolls the heading away.
  const name = element("strong", { ariaHidden: true }, `${filing.isRanked ? "" : "Current text: "}${titleOf(filing)}`);

  let passed = 0;
  const inSnippet = nodes.find((node) => (passed += (node.textContent ?? node).length) > start && node.tagName);
  return {
    parts: [
      marks.length > 0 && element("div", { className: "stepper" }, step("Previous", -1), step("Next match", 1), position, name),
      element("h2", {}, titleOf(filing)),
      news && notice("warning", news),
      !filing.isRanked && notice("warning", change || UNCHECKED),
      element("p", { className: "facts" }, facts.map(([name, value]) => `${name}: ${spelledOut(value)}`).join(" · ")),
      element("p", {}, relatedLinks(filing)),
      article,
    ],
    // The warning about a change must not be scrolled away.
    jump: () => !change && marks.length && goTo(Math.max(0, marks.indexOf(inSnippet))),
  };
}
