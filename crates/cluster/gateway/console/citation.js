// Citing a hit. The link holds the receipt of the hit's page, and of those before it if it is then still short.

import { INDEXES, call } from "./api.js";
import { element, folded, notice, time } from "./dom.js";
import { describeFilter, describeOptions, describeOrder, describeSought } from "./filter.js";
import { describeFreshness } from "./freshness.js";
import { pagesOf, quotationOf } from "./quoting.js";
import { refusal } from "./refusal.js";
import { titleOf } from "./roles.js";

/** A link that would be longer lists only the cited hit's page, so that it can still be mailed. */
const LINK_CHARACTERS = 16_000;

/** As in “128 S. Ct. 2783, 2827 (dissent)”, for each passage whose reporter is known. */
function pinCites({ passages = [] }) {
  const pins = passages.filter(({ reporter }) => reporter).map((passage) => `${passage.reporter}, ${pagesOf(passage)}${passage.part ? ` (${passage.part})` : ""}`);
  return [...new Set(pins)].join("; ");
}

function linkTo(rank, { pages, first, earlier }) {
  const receipts = pages.map((page) => page.receipt).join(".");
  const { before, receipt } = pages.at(-1);
  const isWhole = !pages[0].before && receipts.length <= LINK_CHARACTERS;
  // The pages come last, so that a link which is cut short loses a part that is surely missed.
  const listed = isWhole ? { pages: receipts } : { before, ...(first.receipt !== receipt && { first: first.receipt }), pages: receipt };
  const params = { rank, ...(earlier && { since: earlier.receipt }), ...listed };
  return new URL(`#receipt?${new URLSearchParams(params)}`, location).href;
}

/**
 * The `parts` of the dialog. Closing it loses nothing: the tab keeps the label, and the first page the hold.
 * `list` has a listing's `first` and `earlier`, and its `pages` down to the hit's.
 * `isUnsealed` asks the cluster. If the hit is sealed, that also takes these parts away.
 */
export async function citationView(hit, rank, list, isUnsealed) {
  const { first, earlier } = list;
  await forgetEndedHold(first);
  const { request } = first;
  const href = linkTo(rank, list);
  const filter = describeFilter(request.filter);
  const options = describeOptions(request, earlier);
  const whole = element("textarea", { readOnly: true, rows: 7, ariaLabel: "Citation" });
  const copy = element("button", { className: "primary" });
  const label = element("input", { maxLength: 200, placeholder: "Your name and matter", size: 30 });
  const write = () => {
    copy.textContent = "Copy";
    whole.value = [
      `${titleOf(hit)} (${hit.id}, revision ${hit.revisions.keyword}) was result ${rank} for: ${describeSought(request)}`,
      pinCites(hit) && `Passages: ${pinCites(hit)}`,
      filter && `Filter: ${filter}`,
      request.sort && `Order: ${describeOrder(request.sort)}`,
      options && `Options: ${options}`,
      label.value && `Label: ${label.value}`,
      describeFreshness(first).sentence,
      first.hold && describeHold(first.hold),
      href,
    ].filter(Boolean).join("\n");
  };
  label.value = sessionStorage.getItem("label") ?? "";
  label.oninput = () => {
    sessionStorage.setItem("label", label.value);
    write();
  };
  copy.onclick = () => copyText(copy, whole, () => forgetEndedHold(first).then(isUnsealed), write);
  write();
  const parts = [
    element("h2", {}, "Citation"),
    ...quotationParts(await quotationOf(hit), isUnsealed),
    element("div", { className: "row options" }, element("label", {}, "Label ", label)),
    whole,
    element("p", {}, copy, " ", element("a", { id: "receipt", href }, "Open the link")),
    element("p", {}, "The link never expires. It shows these results again, less any that have been sealed."),
    holdForm(first, label, isUnsealed, write),
  ];
  return { parts };
}

/** Copies what `box` has after `write`, if the hit `isUnsealed`. `button` says how that went. */
async function copyText(button, box, isUnsealed, write = () => {}) {
  button.textContent = "Checking…";
  if (!(await isUnsealed().catch(() => false))) {
    button.textContent = "Not copied: try again";
    return;
  }
  write();
  box.select();
  // A page that is not served over HTTPS or from this machine has no clipboard.
  const copied = await navigator.clipboard?.writeText(box.value).then(() => true, () => false);
  button.textContent = copied ? "Copied" : "Selected: copy it with the keyboard";
}

function quotationParts(quotation, isUnsealed) {
  if (!quotation) return [];
  const { text: value, unknown } = quotation;
  const box = element("textarea", { readOnly: true, rows: 5, ariaLabel: "Quotation", value });
  const copy = element("button", { className: "primary", onclick: () => copyText(copy, box, isUnsealed) }, "Copy for a brief");
  return [box, unknown && notice("warning", `Unknown: ${unknown}. Look in the filing before you cite it.`), element("p", {}, copy), element("h2", {}, "How it was found")];
}

async function forgetEndedHold(page) {
  if (!page.hold) return;
  const { holds } = await call("v1/holds");
  page.hold = holds.find(({ id }) => id === page.hold?.id);
}

const describeHold = (hold) => `Hold ${hold.id} keeps this text until ${time(hold.expires)}.`;

function holdForm(page, label, isUnsealed, onPlaced) {
  const days = element("input", { type: "number", required: true, min: 1, max: 3650, value: 30 });
  const outcome = element("div", { role: "status" }, page.hold && notice("info", describeHold(page.hold)));
  const onsubmit = async (event) => {
    event.preventDefault();
    if (!label.value.trim()) {
      outcome.replaceChildren(notice("error", "Write a label first, so that your operator knows what the hold is for."));
      return label.focus();
    }
    const { submitter } = event;
    submitter.disabled = true;
    const at = Object.fromEntries(INDEXES.map((index) => [index, page.stages[index].commit]));
    try {
      if (!(await isUnsealed())) return;
      page.hold = await call("v1/holds", { label: label.value, ttl_seconds: days.value * 86400, at });
      outcome.replaceChildren(notice("info", describeHold(page.hold)));
      onPlaced();
    } catch (error) {
      const expired = "The link works, but this search is too old to hold. To keep the text, search again and cite from there.";
      outcome.replaceChildren(error.code === "view_expired" ? notice("error", expired) : refusal(error));
      submitter.disabled = false;
    }
  };
  return folded(
    "Keep the full text too",
    element("p", {}, "If a filing is edited, the link opens its new text. A hold keeps the text that was searched. Place it within 60 seconds of the search, unless your operator has set another time."),
    element(
      "form",
      { className: "row options", onsubmit },
      element("label", {}, "Days to keep ", days),
      element("button", {}, "Place hold"),
    ),
    outcome,
  );
}
