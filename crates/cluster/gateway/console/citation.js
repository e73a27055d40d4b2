// Citing a hit. The link holds the receipt of every page up to the hit's, so it reopens the list down to there.

import { INDEXES, call } from "./api.js";
import { duration, element, notice, showDialog, time } from "./dom.js";
import { titleOf } from "./filing.js";
import { describeFilter, describeOrder } from "./filter.js";

export function showCitation(hit, rank, pages) {
  const { request, stages } = pages.at(-1);
  const link = new URLSearchParams([["rank", rank], ["pages", pages.map((page) => page.receipt).join(".")]]);
  const href = new URL(`#receipt?${link}`, location).href;
  const filter = describeFilter(request.filter);
  const staleness = Math.max(...INDEXES.map((index) => stages[index].staleness_ms));
  const words = [
    `${titleOf(hit)} (${hit.id}, revision ${hit.revisions.keyword}) was result ${rank} for: ${request.text ?? "a vector"}`,
    filter && `Filter: ${filter}`,
    request.sort && `Order: ${describeOrder(request.sort)}`,
    `Answered from ${time(stages.keyword.commit_time)}, at most ${duration(staleness)} behind the source.`,
  ].filter(Boolean).join("\n");
  const whole = element("textarea", { readOnly: true, rows: 6, ariaLabel: "Citation", value: `${words}\n${href}` });
  const copy = async ({ target }) => {
    whole.select();
    // A page that is not served over HTTPS or from this machine has no clipboard.
    const copied = await navigator.clipboard?.writeText(whole.value).then(() => true, () => false);
    target.textContent = copied ? "Copied" : "Selected: copy it with the keyboard";
  };
  showDialog(
    element("h2", {}, "Citation"),
    whole,
    element("p", {}, element("button", { className: "primary", onclick: copy }, "Copy"), " ", element("a", { id: "receipt", href }, "Open the link")),
    element("p", {}, "The link never expires. It shows these results again, less any that have been sealed."),
    holdForm(stages),
  );
  whole.scrollTop = 0;
}

function holdForm(stages) {
  const label = element("input", { required: true, maxLength: 200, placeholder: "Your name and matter", size: 30 });
  const days = element("input", { type: "number", required: true, min: 1, max: 3650, value: 30 });
  const outcome = element("div", { role: "status" });
  const onsubmit = async (event) => {
    event.preventDefault();
    const { submitter } = event;
    submitter.disabled = true;
    const at = Object.fromEntries(INDEXES.map((index) => [index, stages[index].commit]));
    try {
      const hold = await call("v1/holds", { label: label.value, ttl_seconds: days.value * 86400, at });
      outcome.replaceChildren(notice("info", `Hold ${hold.id} keeps this text until ${time(hold.expires)}.`));
    } catch (error) {
      const expired = "The link works, but this search is too old to hold. To keep the text, search again and cite from there.";
      outcome.replaceChildren(notice("error", error.code === "view_expired" ? expired : error.message));
      submitter.disabled = false;
    }
  };
  return element(
    "details",
    {},
    element("summary", {}, "Keep the full text too"),
    element("p", {}, "If a filing is edited, the link opens its new text. A hold keeps the text that was searched."),
    element(
      "form",
      { className: "row options", onsubmit },
      element("label", {}, "Label ", label),
      element("label", {}, "Days to keep ", days),
      element("button", {}, "Place hold"),
    ),
    outcome,
  );
}
