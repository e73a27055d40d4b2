// The list of courts to choose from. It ticks and edits the form's Courts box, which alone decides the filter.

import { SEARCH_MS, call } from "./api.js";
import { byId, count, element, notice } from "./dom.js";
import { joinCourts, spellings, splitCourts } from "./filter.js";
import { refusal } from "./refusal.js";

const box = byId("query").elements.court;

/** Counts with no regard to text. That is a pass over all filings, so it is done only when it is needed. */
export const countFilings = (options) => call("v1/search", { filter: {}, ...options, limit: 1, timeout_ms: SEARCH_MS });

function choice([court, filings]) {
  const onchange = ({ target }) => {
    const others = splitCourts(box.value).filter((typed) => !spellings(typed).includes(court));
    box.value = joinCourts(target.checked ? [...others, { name: court, isExact: true }] : others);
    tickTyped();
  };
  const tick = element("input", { type: "checkbox", value: court, onchange });
  return element("label", {}, tick, ` ${court} `, element("small", {}, `(${count(filings)})`));
}

function tickTyped() {
  const typed = splitCourts(box.value).flatMap(spellings);
  for (const tick of byId("courts").querySelectorAll("input")) tick.checked = typed.includes(tick.value);
}

/** Counts the listings, so that a slow answer does not replace a later one. */
let asked = 0;

/** It asks anew each time, since a seal may have taken a court's last filing. */
export async function showCourts(isShown = true) {
  const [list, turn] = [byId("courts"), ++asked];
  list.hidden = !isShown;
  byId("choose-courts").ariaExpanded = isShown;
  list.replaceChildren();
  if (isShown) {
    list.replaceChildren(element("small", {}, "Listing the courts…"));
    try {
      const { facets, facets_cut } = await countFilings({ facets: ["court"] });
      if (turn < asked) return;
      const courts = Object.entries(facets.court).sort(([a], [b]) => a.localeCompare(b, "en", { numeric: true }));
      list.replaceChildren(...courts.map(choice));
      if (!courts.length) list.append(notice("info", "No filing names its court."));
      if (facets_cut.length) list.prepend(notice("info", "These are the 1,000 courts with most filings. Type any other."));
    } catch (error) {
      if (turn === asked) list.replaceChildren(refusal(error));
    }
  }
  tickTyped();
}

export const refreshCourts = () => showCourts(!byId("courts").hidden);

document.addEventListener("visibilitychange", () => document.hidden || refreshCourts());
byId("choose-courts").addEventListener("click", () => showCourts(byId("courts").hidden));
box.addEventListener("input", tickTyped);
