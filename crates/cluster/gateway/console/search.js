// The search view: hits, pages, and what each stage was pinned at.

import { INDEXES, call, session } from "./api.js";
import { cite, showFiling, titleOf } from "./filing.js";
import { byId, duration, element, notice, table, time } from "./dom.js";

const OTHER_FIELDS_SHOWN = 4;

export async function showSearch(params, leaving) {
  for (const input of byId("query").elements) {
    if (input.type === "checkbox") input.checked = params.has(input.name);
    else if (input.name) input.value = params.get(input.name) ?? "";
  }
  for (const id of ["notices", "hits", "stages"]) byId(id).replaceChildren();
  byId("more").hidden = true;
  if (params.has("q")) await addPage(params, firstPin(params), leaving);
}

/** A receipt names its commits. Any other search is as fresh as this tab has seen. */
function firstPin(params) {
  if (!params.has("at")) return { session: session(), max_staleness_ms: Number(params.get("limit")) || undefined };
  const commits = params.get("at").split(".");
  return { at: Object.fromEntries(INDEXES.map((index, place) => [index, Number(commits[place])])) };
}

function filterOf(params) {
  const filter = {};
  if (params.has("court")) filter.court = params.get("court").split(",").map((court) => court.trim());
  if (params.has("from") || params.has("to")) {
    filter.filed = { gte: params.get("from") ?? undefined, lte: params.get("to") ?? undefined };
  }
  const [, name, value] = params.get("field")?.match(/^\s*([^=]+?)\s*=\s*(.+?)\s*$/) ?? [];
  if (name) {
    // What is typed has no type, so 12 stands for the text and for the number.
    const typed = { true: true, false: false }[value] ?? Number(value);
    filter[name] = typeof typed === "boolean" || Number.isFinite(typed) ? [value, typed] : value;
  }
  return filter;
}

async function addPage(params, pin, leaving) {
  const syntax = params.has("plain") ? "plain" : undefined;
  const request = { text: params.get("q"), filter: filterOf(params), syntax, snippets: true, timeout_ms: 20000 };
  byId("more").hidden = true;
  byId("hits").ariaBusy = "true";
  const page = await call("v1/search", { ...request, ...pin }).catch((error) => error);
  if (leaving.aborted) return;
  byId("hits").ariaBusy = "false";
  if (page.stages) showStages(page.stages);
  if (page instanceof Error) return byId("notices").replaceChildren(notice("error", explain(page, params)));

  const at = Object.fromEntries(INDEXES.map((index) => [index, page.stages[index].commit]));
  byId("hits").append(...page.hits.map((hit) => hitItem(hit, at, params, page.stages)));
  byId("notices").replaceChildren(...notices(page, params));
  byId("more").hidden = !page.cursor;
  byId("more").onclick = () => addPage(params, { cursor: page.cursor }, leaving);
  const cited = params.has("cited") && !document.querySelector("#hits .cited");
  if (cited && page.cursor && byId("hits").children.length < Number(params.get("rank"))) byId("more").click();
  else if (cited) byId("notices").append(notice("warning", "The cited filing is no longer shown: it has been sealed."));
}

function explain(error, params) {
  if (error.code !== "view_expired") return error.message;
  if (params.has("at")) return "This receipt's hold has ended, so its search can no longer be repeated.";
  return "These results are too old to continue. Search again.";
}

function* notices(page, params) {
  if (params.has("at")) {
    const when = time(page.oldest_commit_time);
    yield notice("info", `This replays a cited search as of ${when}. Filings sealed since then are not shown.`);
  }
  for (const index of INDEXES) {
    const count = page.stages[index].left_out;
    const [filings, them] = count === 1 ? ["1 filing that could rank here was", "it"] : [`${count} filings that could rank here were`, "them"];
    if (count) yield notice("warning", `${filings} left out, because the ${index} index had not received ${them}.`);
  }
  if (!byId("hits").children.length) yield notice("info", "No filing matches.");
}

function showStages(stages) {
  const row = (index) => [index, stages[index].commit, duration(stages[index].staleness_ms), stages[index].left_out];
  byId("stages").replaceChildren(
    element("h2", {}, "Answered from"),
    table(["Stage", "Commit", "Age", "Left out"], INDEXES.map(row)),
    element("small", {}, "Age is how far each index could have been behind its source when this was answered."),
  );
}

function hitItem(hit, at, params, stages) {
  const facts = Object.entries(hit.fields).filter(([name]) => name !== "title").slice(0, OTHER_FIELDS_SHOWN);
  const item = element(
    "li",
    { className: hit.id === params.get("cited") ? "cited" : "" },
    element("button", { className: "title", onclick: () => showFiling(hit, at.keyword) }, titleOf(hit)),
    element("p", { className: "facts" }, [hit.id, ...facts.map(([name, value]) => `${name}: ${value}`)].join(" · ")),
    hit.snippet && snippet(hit.snippet),
    element("button", { onclick: () => cite(hit, [...byId("hits").children].indexOf(item) + 1, params, at, stages) }, "Cite"),
  );
  return item;
}

function snippet({ text, highlights }) {
  // Highlights count code points, which a JavaScript string does not.
  const points = [...text];
  const paragraph = element("p", { className: "snippet" });
  let done = 0;
  for (const [start, end] of highlights) {
    paragraph.append(points.slice(done, start).join(""), element("mark", {}, points.slice(start, end).join("")));
    done = end;
  }
  paragraph.append(points.slice(done).join(""));
  return paragraph;
}
