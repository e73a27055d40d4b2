// One filing: its full text, and citing it.

import { INDEXES, call } from "./api.js";
import { element, notice, showDialog, table, time } from "./dom.js";

export const titleOf = (hit) => String(hit.fields.title ?? hit.id);

/** Shows the revision that the search ranked, or once that commit has expired, the current one. */
export async function showFiling(hit, commit) {
  const read = async (at) => (await call("v1/indexes/keyword/read", { ids: [hit.id], at })).documents[0];
  try {
    const filing = await read(commit).catch((error) => (error.code === "view_expired" ? read() : Promise.reject(error)));
    if (filing.text === undefined) return showDialog(notice("warning", "This filing has been sealed."));
    const { title, ...fields } = filing.fields;
    const facts = [["id", filing.id], ["revision", filing.revision], ...Object.entries(fields)];
    showDialog(
      element("h2", {}, titleOf(filing)),
      filing.revision !== hit.revisions.keyword && notice("warning", "This filing has been edited since the search."),
      element("p", { className: "facts" }, facts.map(([name, value]) => `${name}: ${value}`).join(" · ")),
      element("article", {}, filing.text),
    );
  } catch (error) {
    showDialog(notice("error", error.message));
  }
}

export function cite(hit, rank, params, at, stages) {
  const label = element("input", { required: true, maxLength: 200, placeholder: "Your name and matter", size: 40 });
  const days = element("input", { type: "number", required: true, min: 1, max: 3650, value: 30 });
  const onsubmit = async (event) => {
    event.preventDefault();
    event.submitter.disabled = true;
    try {
      const hold = await call("v1/holds", { label: label.value, ttl_seconds: days.value * 86400, at });
      showReceipt(hit, rank, params, hold, stages);
    } catch (error) {
      const expired = "These results are too old to hold. Search again, then cite.";
      showDialog(notice("error", error.code === "view_expired" ? expired : error.message));
    }
  };
  showDialog(
    element("h2", {}, `Cite ${titleOf(hit)}`),
    element("p", {}, "A hold keeps this search's commits, so that its receipt gives the same results again."),
    element(
      "form",
      { className: "row options", onsubmit },
      element("label", {}, "Label ", label),
      element("label", {}, "Days to keep ", days),
      element("button", { className: "primary" }, "Place hold"),
    ),
  );
  label.focus();
}

function showReceipt(hit, rank, params, hold, stages) {
  const replay = new URLSearchParams(params);
  replay.delete("limit");
  const pinned = { at: INDEXES.map((index) => hold.at[index]).join("."), cited: hit.id, rank };
  for (const [name, value] of Object.entries(pinned)) replay.set(name, value);
  const href = new URL(`#search?${replay}`, location).href;
  const row = (index) => [index, hold.at[index], time(stages[index].commit_time), hit.revisions[index]];
  showDialog(
    element("h2", {}, "Receipt"),
    element("p", {}, `${titleOf(hit)} (${hit.id}) was result ${rank} for: ${params.get("q")}`),
    table(["Index", "Commit", "Committed", "Revision"], INDEXES.map(row)),
    element("p", {}, `Hold ${hold.id} keeps these commits until ${time(hold.expires)}. This link replays the search:`),
    element("a", { id: "receipt", href }, href),
  );
}
