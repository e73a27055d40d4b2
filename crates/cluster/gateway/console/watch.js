// Keeps a list, and the dialog over it, on screen only while the cluster goes on saying what is sealed.
//
// The page can't know of a seal until it asks, so it asks again and again. A check that fails for any reason, or
// is slow, hides everything. Only a whole round of checks that began after the reader came back shows it again.
// A page that is scrolled out of sight is checked less often, and is blank from when it returns until it has been checked.
// Printing and selecting reach such a page without scrolling, so they wait for its check. A selected page counts as in sight.

import { call, callAtOnce } from "./api.js";
import { byId, notice } from "./dom.js";
import { explain } from "./refusal.js";

const PAUSE_MS = 2000;
const OUT_OF_SIGHT_MS = 30_000;
/** A page this near the window counts as in sight, so that it is usually checked before the reader reaches it. */
const NEAR_PIXELS = 200;
/** A check that takes longer hides the list while it waits. */
const SLOW_MS = 3000;
/** Past the gateway's own deadline, so that its reason can be shown. */
const PATIENCE_MS = 8000;
/** A long list must leave some of the browser's six connections to the reader. */
const CHECKS_AT_ONCE = 4;
const HIDDEN = "The results are hidden until this page can check that none has been sealed. It keeps trying. ";

const isSelected = (item) => !getSelection().isCollapsed && getSelection().containsNode(item, true);

export class SealWatch {
  #root;
  #list;
  #stopping = new AbortController();
  /** What had the focus, which it loses when it is hidden. */
  #focused;
  /** When each page's last good check began. */
  #checkedAt = new WeakMap();
  /** The pages that the last round passed over. */
  #passedOver = new Set();

  /**
   * `list.pages()` gives those on show in `root`, and `list.isInDialog(page)` says if the dialog shows a hit of one.
   * `list.onWithheld(page, ranks, opened)` takes hits off a page, by its `opened` receipt. `list.onChecked()` follows each round that succeeds.
   * `list.checkDialog(page)` takes out of the dialog what the page's receipt can't vouch for, or throws.
   */
  constructor(root, list) {
    this.#root = root;
    this.#list = list;
  }

  async start() {
    this.#stopping.abort();
    const { signal } = (this.#stopping = new AbortController());
    for (const event of ["scroll", "resize"]) addEventListener(event, () => this.#checkNewlyInSight(), { signal });
    addEventListener("beforeprint", () => this.#checkAtOnce(this.#passedOver), { signal });
    for (const event of ["selectionchange", "copy"]) document.addEventListener(event, () => this.#checkSelected(), { signal });
    let isChecked = false;
    while (!signal.aborted) {
      const pages = this.#list.pages().filter((page) => page.items.size);
      const mayWait = (page) => isChecked && Date.now() - this.#checkedAt.get(page) < OUT_OF_SIGHT_MS && !this.#isInSight(page);
      this.#passedOver = new Set(pages.filter(mayWait));
      isChecked = await this.#checkAll(pages.filter((page) => !this.#passedOver.has(page)), signal);
      if (isChecked && !signal.aborted) {
        this.#show();
        this.#list.onChecked();
      }
      await new Promise((resume) => setTimeout(resume, PAUSE_MS));
    }
  }

  #isInSight(page) {
    const isNear = ({ top, bottom }) => bottom > -NEAR_PIXELS && top < innerHeight + NEAR_PIXELS;
    return this.#list.isInDialog(page) || [...page.items.values()].some((item) => isSelected(item) || isNear(item.getBoundingClientRect()));
  }

  /** The browser calls this before it draws, so a page that was passed over is never seen unchecked. */
  #checkNewlyInSight() {
    for (const page of [...this.#passedOver].filter((page) => this.#isInSight(page))) {
      this.#passedOver.delete(page);
      for (const item of page.items.values()) item.classList.add("awaiting");
      // A check that fails has hidden the list, and the next round repeats it.
      this.check(page).catch(() => {});
    }
  }

  #checkSelected() {
    const pages = [...this.#passedOver].filter((page) => [...page.items.values()].some(isSelected));
    for (const page of pages) this.#passedOver.delete(page);
    this.#checkAtOnce(pages);
  }

  /** Checks these pages before the browser goes on. */
  #checkAtOnce(pages) {
    try {
      for (const page of pages) {
        const opened = callAtOnce("v1/receipts/open", { receipt: page.receipt });
        this.#list.onWithheld(page, opened.withheld, opened);
      }
    } catch {
      this.#checkedAt = new WeakMap();
      this.#hide();
      this.#say(notice("error", HIDDEN));
    }
  }

  /** For when the reader leaves. The list stays hidden until it has been checked again. */
  stop() {
    this.#stopping.abort();
    this.#hide();
    this.#say();
  }

  /** Takes the sealed hits off `page`, or throws. */
  async check(page) {
    const { signal } = this.#stopping;
    const doubt = (...reason) => {
      if (signal.aborted) return;
      this.#hide();
      this.#say(notice("error", HIDDEN, ...reason));
    };
    const slow = setTimeout(() => this.#places()[0].hasChildNodes() || doubt("The search service is slow to answer."), SLOW_MS);
    try {
      const began = Date.now();
      const opened = await call("v1/receipts/open", { receipt: page.receipt }, PATIENCE_MS);
      this.#list.onWithheld(page, opened.withheld, opened);
      await this.#list.checkDialog(page);
      this.#checkedAt.set(page, began);
      for (const item of page.items.values()) item.classList.remove("awaiting");
    } catch (error) {
      doubt(...explain(error));
      throw error;
    } finally {
      clearTimeout(slow);
    }
  }

  async #checkAll(waiting, signal) {
    let hasFailed = false;
    const work = async () => {
      while (waiting.length && !hasFailed && !signal.aborted) await this.check(waiting.pop()).catch(() => (hasFailed = true));
    };
    await Promise.all(Array.from({ length: CHECKS_AT_ONCE }, work));
    return !hasFailed;
  }

  #hide() {
    this.#focused ??= document.activeElement;
    this.#root.classList.add("unchecked");
  }

  #show() {
    this.#root.classList.remove("unchecked");
    this.#say();
    if (document.activeElement === document.body) this.#focused?.focus({ preventScroll: true });
    this.#focused = undefined;
  }

  #places() {
    return [this.#root.querySelector(".doubt"), byId("dialog").querySelector(".doubt")];
  }

  #say(said) {
    for (const place of this.#places()) {
      if (!said) place.replaceChildren();
      else if (place.textContent !== said.textContent) place.replaceChildren(said.cloneNode(true));
    }
  }
}
