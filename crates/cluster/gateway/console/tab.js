// Keeps what one person leaves in a tab from the next: in the page, in its storage, and behind Back and Forward.
//
// A page can't be trusted to forget piece by piece, so each person gets a new one, with empty storage. That page goes
// back to the console's first step in the history and adds a blank one, which makes the browser drop all the others.
// Steps beyond a visit to another site can't be reached so. Each of those is blanked if anyone returns to it.
//
// A browser may keep copies of a tab's storage, key and all: for a page in its memory, or a tab that was duplicated.
// So each person's use of a tab is an era, with a random number. All tabs share the list of those that have ended.

/** More steps than a browser keeps. */
const ADDRESSES_KEPT = 200;
const ADDRESS_CHARACTERS = 1000;
const ERAS_KEPT = 1000;

const era = sessionStorage.getItem("era") ?? String(Math.random());
sessionStorage.setItem("era", era);
const endedEras = () => JSON.parse(localStorage.getItem("ended")) ?? [];
const hasEnded = () => endedEras().includes(era);
const [arrival] = performance.getEntriesByType("navigation");

/** The state of each step in the history. In a browser that does not say how its address changed, only a new step has none. */
export const VISITED = globalThis.navigation ? null : {};

/** Whether this page was loaded by Back, Forward or a reload. */
export const isRevisit = ["reload", "back_forward"].includes(arrival?.type);

/** Those that this person has visited. Null for the tab's first person, whose are all. */
const ownAddresses = () => JSON.parse(sessionStorage.getItem("addresses"));
const address = () => location.hash.slice(-ADDRESS_CHARACTERS);

export function noteAddress() {
  const others = ownAddresses()?.filter((own) => own !== address());
  if (others) sessionStorage.setItem("addresses", JSON.stringify([...others, address()].slice(-ADDRESSES_KEPT)));
}

/** For a step that Back or Forward has reached. */
export const isEarlierPersons = () => location.hash.includes("?") && ownAddresses()?.includes(address()) === false;

export function blankStep() {
  document.documentElement.hidden = true;
  location.replace(location.pathname);
}

/** Leaves nothing in the tab but the `kept` entries of its storage. */
export function startAfresh(kept = {}) {
  if (!hasEnded()) localStorage.setItem("ended", JSON.stringify([...endedEras(), era].slice(-ERAS_KEPT)));
  const entries = Object.entries({ ...kept, era: Math.random(), addresses: "[]", clearing: "rewind" });
  const empty = () => {
    sessionStorage.clear();
    for (const [name, value] of entries) sessionStorage.setItem(name, value);
  };
  empty();
  // Again, after all that a page saves as it goes.
  addEventListener("pagehide", empty, { once: true });
  blankStep();
}

/** Finishes what `startAfresh` began. Returns whether this page may go on to show its address. */
export async function clearHistory() {
  if (hasEnded()) {
    startAfresh();
    return false;
  }
  if (sessionStorage.getItem("clearing")) {
    document.documentElement.hidden = true;
    if (sessionStorage.getItem("clearing") === "rewind") {
      sessionStorage.setItem("clearing", "drop");
      // The browser conceals the addresses of the console's earlier pages, as they send no referrer.
      const first = globalThis.navigation?.entries().find(({ url }) => !url || new URL(url).pathname === location.pathname);
      // If that step is another page's, the work goes on there.
      if (first) await navigation.traverseTo(first.key).committed.catch(() => {});
    }
    history.replaceState(VISITED, "", location.pathname);
    history.pushState(VISITED, "");
    sessionStorage.removeItem("clearing");
    document.documentElement.hidden = false;
  } else if (arrival?.type === "back_forward" && isEarlierPersons()) {
    blankStep();
    return false;
  }
  return true;
}

// Back may bring a page out of the browser's memory as it was.
let keyOnLeaving;
addEventListener("pagehide", () => (keyOnLeaving = sessionStorage.getItem("key")));
addEventListener("pageshow", ({ persisted }) => {
  if (!persisted) return;
  if (era !== sessionStorage.getItem("era")) blankStep();
  else if (hasEnded()) startAfresh();
  else if (keyOnLeaving !== sessionStorage.getItem("key") || document.documentElement.hidden) location.reload();
});
// News of the end may reach such a page only after it is back, and reaches a duplicate only so.
addEventListener("storage", () => hasEnded() && era === sessionStorage.getItem("era") && startAfresh());

/** Saves `value()` under `name` as the page goes, unless the tab has passed to another person meanwhile. */
export function keepOnLeaving(name, value) {
  addEventListener("pagehide", () => era === sessionStorage.getItem("era") && sessionStorage.setItem(name, value()));
}
