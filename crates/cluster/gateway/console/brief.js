// The view that checks a brief, and shows each finding in its place in the draft.
//
// The draft stays in this page, and in the receipt. The findings are watched for seals as a list's hits are.

import { searchAddress } from "./address.js";
import { call, session } from "./api.js";
import { byId, count, element, notice, time } from "./dom.js";
import { commitsView, currentAsOf, leftOutOf, stalenessOf, STALE_MS } from "./freshness.js";
import { unitsOf } from "./marks.js";
import { pagesOf } from "./quoting.js";
import { refusal } from "./refusal.js";
import { SealWatch } from "./watch.js";

const MOST_BYTES = 2 ** 20;
const CHECK_MS = 60_000;
/** A longer one can't be mailed. */
const LINK_CHARACTERS = 16_000;
const TOO_LONG = "This draft has over 1 MiB of text. Check it in parts.";
const RECEIPT = /^\s*tmr1_[\w\s-]+$/;
const UNCHECKED = { citation: "Not checked: it has no reporter's page", quotation: "Not checked: it is not clearly from a case" };
const PARTS = { dissent: ", in a dissent", concurrence: ", in a concurrence" };

const form = byId("draft");
/** The findings on show, if any are. */
let report;
/** Counts the checks, so that a slow answer does not replace a later one. */
let asked = 0;

const quotationsOf = ({ quotation, other_quotations = [] }) => [quotation, ...other_quotations].filter(Boolean);
const isMisquoted = ({ status, pin }) => status !== "found" || pin === "wrong";
const hasFault = (citation) => isMisquoted(citation) || "other_year" in citation || quotationsOf(citation).some(isMisquoted);

function aboutCitation({ status, pin, other_year, title, id, citation }) {
  const link = element("a", { href: searchAddress({ q: citation }) }, title?.slice(0, 120) ?? id);
  if (status === "not_found") return ["bad", "Not found"];
  if (status === "name_differs") return ["bad", "Another name: ", link];
  if (other_year !== undefined) return ["bad", `Wrong year: it is ${other_year} in `, link];
  return pin === "wrong" ? ["bad", "No such page in ", link] : ["good", "Found: ", link];
}

function aboutQuotation(quotation) {
  const { status, page, pin, part, source } = quotation;
  if (status !== "found") return ["bad", "Words not found", ...(source ? [". The case has: ", element("q", {}, source.text)] : [])];
  if (pin === "wrong") return ["bad", `Wrong page: it is at ${pagesOf(quotation)}${PARTS[part] ?? ""}`];
  return [PARTS[part] ? "doubtful" : "good", `${page === null ? "Quoted, page unknown" : `Quoted at ${pagesOf(quotation)}`}${PARTS[part] ?? ""}`];
}

class Report {
  root = element("div", {}, element("div", { className: "doubt", role: "alert" }));
  watch;
  #draft;
  #answer;
  /** For the watch. Its `items` are the findings that are shown, by their places in the answer. */
  #page;
  #citations;
  #body = element("div", { id: "findings" });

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
      onWithheld: (_, ranks) => ranks.filter((rank) => this.#citations.delete(rank)).length && this.#render(),
      checkDialog: () => {},
      onChecked: () => {},
    });
    this.#render();
  }

  #render() {
    const { stages, count: all, request = {} } = this.#answer;
    const citations = [...this.#citations.values()];
    const article = element("article", {}, ...this.#marked(citations));
    const faults = citations.filter(hasFault).length;
    const [withheld, unchecked, leftOut] = [all - citations.length, this.#answer.unchecked.length, leftOutOf(stages)];
    const verdict = `${count(all)} case ${all === 1 ? "citation" : "citations"}, ${count(faults)} with a fault.${unchecked ? ` Not checked: ${count(unchecked)} more in yellow.` : ""}`;
    const isStale = stalenessOf(stages) > STALE_MS;
    const asOf = `Checked against the filings as of ${time(currentAsOf({ request, stages }))}${isStale ? ", so later ones may be missing" : ""}.`;
    const parts = [
      notice(faults ? "error" : all && !unchecked && !withheld ? "success" : "info", element("span", { role: "status" }, verdict), " A case that is found may still be bad law."),
      withheld > 0 && notice("warning", `Findings withheld, as their cases are or may be sealed: ${count(withheld)}.`),
      leftOut > 0 && notice("warning", `Cited filings that are not found only because they are not yet fully indexed: ${count(leftOut)}.`),
      element("p", { className: isStale ? "notice warning" : "facts" }, asOf),
      commitsView(stages),
      element("div", { className: "row options actions" }, faults > 0 && nextFault(article), ...this.#receiptControls()),
      article,
    ];
    this.#body.replaceChildren(...parts.filter(Boolean));
  }

  #marked(citations) {
    const places = new Map();
    // Parallel citations share their quotations. A fault is shown first, and then whichever has a page.
    const weight = (quotation) => (quotation.status !== "found" ? 1 : quotation.pin === "wrong" ? 4 : quotation.page === null ? 2 : 3);
    for (const citation of citations) {
      places.set(`citation ${citation.start}`, { ...citation, about: aboutCitation(citation) });
      for (const quotation of quotationsOf(citation)) {
        const other = places.get(quotation.start);
        if (!other || weight(quotation) > weight(other)) places.set(quotation.start, { ...quotation, about: aboutQuotation(quotation) });
      }
    }
    const unchecked = this.#answer.unchecked.map((place) => ({ ...place, about: ["doubtful", UNCHECKED[place.kind]] }));
    const unit = unitsOf(this.#draft);
    const all = [...places.values(), ...unchecked].map((place) => ({ ...place, start: unit(place.start), end: unit(place.end) }));
    all.sort((a, b) => a.start - b.start || b.end - a.end);
    // A quotation may have citations inside it.
    const nodesOf = (done, until) => {
      const nodes = [];
      while (all.length && all[0].start < until) {
        const { start, end, about, source } = all.shift();
        const [tone, ...words] = about;
        const [from, to] = [Math.max(start, done), Math.max(done, Math.min(end, until))];
        nodes.push(this.#draft.slice(done, from), element("span", { className: `finding ${tone}`, title: source ? `The case has: ${source.text}` : "" }, ...nodesOf(from, to), element("small", {}, ...words)));
        done = to;
      }
      return [...nodes, this.#draft.slice(done, until)];
    };
    return nodesOf(0, this.#draft.length);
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
  report = undefined;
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
    const made = new Report(answer.request?.text ?? text, answer, receipt || answer.receipt);
    show(made.root);
    report = made;
    watchFindings();
  } catch (error) {
    if (turn === asked) show(refusal(error));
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

export function showCheck(params) {
  if (params.has("receipt")) return check(params.get("receipt"), true);
  if (!report) form.elements.text.focus();
}

form.addEventListener("submit", (event) => {
  event.preventDefault();
  check(form.elements.text.value.toWellFormed());
});
// Findings are of the text that was checked, so they must not stand beside another.
form.elements.text.addEventListener("input", () => {
  asked++;
  show();
});
form.elements.file.addEventListener("change", ({ target }) => checkFile(target.files[0]).finally(() => (target.value = "")));
for (const name of ["dragover", "drop"]) {
  addEventListener(name, (event) => {
    if (byId("check-view").hidden || !event.dataTransfer.types.includes("Files")) return;
    event.preventDefault();
    if (name === "drop") checkFile(event.dataTransfer.files[0]);
  });
}
