// The view that checks a brief, and shows each finding in its place in the draft.
//
// The draft stays in this tab, and in the receipt. The findings are watched for seals as a list's hits are.

import { call, session } from "./api.js";
import { byId, count, element, notice, time } from "./dom.js";
import { hasFault, markedDraft, placesOf } from "./findings.js";
import { commitsView, currentAsOf, leftOutOf, stalenessOf, STALE_MS } from "./freshness.js";
import { refusal } from "./refusal.js";
import { VISITED, keepOnLeaving } from "./tab.js";
import { SealWatch } from "./watch.js";

const MOST_BYTES = 2 ** 20;
const CHECK_MS = 60_000;
/** A longer one can't be mailed. */
const LINK_CHARACTERS = 16_000;
const TOO_LONG = "This draft has over 1 MiB of text. Check it in parts.";
const RECEIPT = /^\s*tmr1_[\w\s-]+$/;

const form = byId("draft");
/** The findings on show, if any are. */
let report;
/** Counts the checks, so that a slow answer does not replace a later one. */
let asked = 0;
/** The draft that a link gave or holds. Any other text in the box has no copy elsewhere. */
let linkedDraft;
/** Repeats the check that was refused for want of a key, if the last one was. */
let repeat;

class Report {
  root = element("div", {}, element("div", { className: "doubt", role: "alert" }));
  watch;
  #draft;
  #answer;
  /** For the watch. Its `items` are the findings that are shown, by their places in the answer. */
  #page;
  #citations;
  /** The places in the draft of the findings that are withheld. */
  #withheld = [];
  #body = element("div", { id: "findings" });

  get receipt() {
    return this.#page.receipt;
  }

  /** `answer` is a check's, or its opened receipt. */
  constructor(draft, answer, receipt) {
    const { citations, withheld = [] } = answer;
    const ranks = Array.from({ length: citations.length + withheld.length }, (_, place) => place + 1).filter((rank) => !withheld.includes(rank));
    this.#citations = new Map(ranks.map((rank, place) => [rank, citations[place]]));
    this.#draft = draft;
    this.#answer = { ...answer, count: ranks.length + withheld.length };
    this.#page = { receipt, items: new Map(ranks.length ? [[1, this.#body]] : []) };
    this.root.append(this.#body);
    this.watch = new SealWatch(this.root, {
      pages: () => [this.#page],
      // It is checked in every round, wherever the reader is.
      isInDialog: () => true,
      onWithheld: (_, ranks, opened) => this.#withhold(ranks, opened),
      checkDialog: () => {},
      onChecked: () => {},
    });
    this.#render();
    if (withheld.length) this.#placeWithheld();
  }

  #withhold(ranks, { unchecked }) {
    const sealed = ranks.filter((rank) => this.#citations.has(rank));
    if (!sealed.length) return;
    for (const rank of sealed) {
      this.#withheld.push(...placesOf(this.#citations.get(rank)));
      this.#citations.delete(rank);
    }
    // What was left unchecked can tell of the filing too.
    this.#answer.unchecked = unchecked;
    this.#render();
  }

  /** A receipt does not say where its withheld citations stand, so a new check of the draft does. Failing that, they are only counted. */
  async #placeWithheld() {
    const { citations } = await call("v1/check", { text: this.#draft, timeout_ms: CHECK_MS }, CHECK_MS + 10_000).catch(() => ({ citations: [] }));
    const shown = new Set([...this.#citations.values()].map(({ start }) => start));
    this.#withheld.push(...citations.filter(({ start }) => !shown.has(start)).flatMap(placesOf));
    this.#render();
  }

  #render() {
    const { stages, count: all, request = {} } = this.#answer;
    const citations = [...this.#citations.values()];
    const listed = this.#answer.unchecked.filter((place) => !this.#withheld.some(({ start, end }) => start <= place.start && place.end <= end));
    const article = element("article", {}, ...markedDraft(this.#draft, citations, listed, this.#withheld));
    const [withheld, unchecked, leftOut] = [all - citations.length, listed.length, leftOutOf(stages)];
    // To a new check, a withheld case is one that is not found.
    const faults = citations.filter(hasFault).length + withheld;
    const verdict = `${count(all)} case ${all === 1 ? "citation" : "citations"}, ${count(faults)} with a fault.${unchecked ? ` Not checked: ${count(unchecked)} more in yellow.` : ""}`;
    const isStale = stalenessOf(stages) > STALE_MS;
    const asOf = `Checked against the filings as of ${time(currentAsOf({ request, stages }))}${isStale ? ", so later ones may be missing" : ""}.`;
    const parts = [
      notice(faults ? "error" : all && !article.querySelector(".doubtful") ? "success" : "info", element("span", { role: "status" }, verdict), " A case that is found may still be bad law."),
      withheld > 0 && notice("warning", `Findings withheld, as their cases are or may be sealed: ${count(withheld)}.`),
      leftOut > 0 && notice("warning", `Cited filings that are not found only because they are not yet fully indexed: ${count(leftOut)}.`),
      element("p", { className: isStale ? "notice warning" : "facts" }, asOf),
      commitsView(stages),
      element("div", { className: "row options actions" }, article.querySelector(".bad") && nextFault(article), ...this.#receiptControls()),
      article,
    ];
    this.#body.replaceChildren(...parts.filter(Boolean));
  }

  #receiptControls() {
    const { receipt } = this.#page;
    const onclick = () => {
      const href = URL.createObjectURL(new Blob([`${receipt}\n`], { type: "text/plain" }));
      element("a", { href, download: "brief.receipt" }).click();
      URL.revokeObjectURL(href);
    };
    return [
      element("button", { onclick }, "Save the receipt"),
      receipt.length <= LINK_CHARACTERS && element("a", { href: `#check?receipt=${receipt}` }, "Link to these findings"),
      "It has the draft too. Drop it here to see these findings again.",
    ];
  }
}

function nextFault(article) {
  let current = -1;
  const onclick = () => {
    const faults = article.querySelectorAll(".finding.bad");
    faults[current]?.classList.remove("current");
    current = (current + 1) % faults.length;
    faults[current].classList.add("current");
    faults[current].scrollIntoView({ block: "center" });
  };
  return element("button", { onclick }, "Next fault");
}

/** The findings show only while their view and their tab do. */
export const watchFindings = () => (document.hidden || byId("check-view").hidden ? report?.watch.stop() : report?.watch.start());

function show(...nodes) {
  report?.watch.stop();
  report = repeat = undefined;
  byId("report").replaceChildren(...nodes);
}

/** `text` is a draft or a receipt. */
async function check(text, isReceipt = RECEIPT.test(text)) {
  const turn = ++asked;
  show(element("p", { className: "facts", role: "status" }, "Checking…"));
  try {
    if (new Blob([text]).size > MOST_BYTES + (isReceipt ? 2 : 0)) throw new Error(TOO_LONG);
    const receipt = isReceipt && text.replace(/\s/g, "");
    const answer = await (isReceipt ? call("v1/receipts/open", { receipt }) : call("v1/check", { text, receipt: true, session: session(), timeout_ms: CHECK_MS }, CHECK_MS + 10_000));
    if (turn < asked) return;
    if (!answer.citations) throw new Error("This is the receipt of a search, and not of a check.");
    form.elements.text.value = answer.request?.text ?? text;
    if (isReceipt) linkedDraft = form.elements.text.value;
    const made = new Report(answer.request?.text ?? text, answer, receipt || answer.receipt);
    show(made.root);
    report = made;
    watchFindings();
  } catch (error) {
    if (turn < asked) return;
    show(refusal(error));
    if (error.needsKey || error.code === "forbidden") repeat = () => check(text, isReceipt);
  }
}

async function checkFile(file) {
  if (!file) return;
  const isTooLong = file.size > 2 * MOST_BYTES;
  const bytes = await file.slice(0, 2 * MOST_BYTES).arrayBuffer();
  const text = await Promise.resolve().then(() => new TextDecoder("utf-8", { fatal: true }).decode(bytes, { stream: isTooLong })).catch(() => "\0");
  // A PDF file can be valid UTF-8, and would then seem to cite nothing.
  const isText = !/^(%PDF|PK\x03\x04|\{\\rtf)|\0/.test(text);
  if (isText && !isTooLong) return check(text);
  asked++;
  show(notice("error", isText ? TOO_LONG : `${file.name} is not plain text in UTF-8. Open it, copy all of it, and paste that here.`));
}

const typedDraft = () => (form.elements.text.value === linkedDraft ? "" : form.elements.text.value);

/** The address must not name findings that are no longer those on show. */
const forgetLink = () => location.hash.startsWith("#check?") && history.replaceState(VISITED, "", "#check");

/** Back, Forward and a reload, which are each `isReturn`, never put a link's draft in the place of a typed one. */
export function showCheck(params, isReturn) {
  const receipt = params.get("receipt");
  if (receipt === report?.receipt) linkedDraft = form.elements.text.value;
  else if (receipt !== null && isReturn && typedDraft()) forgetLink();
  else if (receipt !== null) return check(receipt, true);
  if (repeat) repeat();
  else if (!report) form.elements.text.focus();
}

// The browser's own memory of forms is off, as it would outlast a sign-out.
form.elements.text.value = sessionStorage.getItem("draft") ?? "";
if (sessionStorage.getItem("is linked") === "true") linkedDraft = form.elements.text.value;
keepOnLeaving("draft", () => (form.elements.text.value.length > 2 * MOST_BYTES ? "" : form.elements.text.value));
keepOnLeaving("is linked", () => !typedDraft());

form.addEventListener("submit", (event) => {
  event.preventDefault();
  check(form.elements.text.value.toWellFormed());
});
// Findings are of the text that was checked, so they must not stand beside another.
form.elements.text.addEventListener("input", () => {
  asked++;
  show();
  forgetLink();
});
form.elements.file.addEventListener("change", ({ target }) => checkFile(target.files[0]).finally(() => (target.value = "")));
for (const name of ["dragover", "drop"]) {
  addEventListener(name, (event) => {
    if (byId("check-view").hidden || !event.dataTransfer.types.includes("Files")) return;
    event.preventDefault();
    if (name === "drop") checkFile(event.dataTransfer.files[0]);
  });
}
