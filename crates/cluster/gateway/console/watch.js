// Keeps a list, and the dialog over it, on screen only while the cluster goes on saying what is sealed.
//
// The page can't know of a seal until it asks, so it asks again and again. A check that fails for any reason, or
// is slow, hides everything. Only a whole round of checks that began after the reader came back shows it again.

import { call } from "./api.js";
import { byId, notice } from "./dom.js";
import { explain } from "./refusal.js";

const PAUSE_MS = 2000;
/** A check that takes longer hides the list while it waits. */
const SLOW_MS = 3000;
/** Past the gateway's own deadline, so that its reason can be shown. */
const PATIENCE_MS = 8000;
/** A long list must leave some of the browser's six connections to the reader. */
const CHECKS_AT_ONCE = 4;
const HIDDEN = "The results are hidden until this page can check that none has been sealed. It keeps trying. ";

export class SealWatch {
  #root;
  #pages;
  #onWithheld;
  #stopping = new AbortController();
  /** What had the focus, which it loses when it is hidden. */
  #focused;

  /** `pages()` gives those on show in `root`. `onWithheld(page, ranks)` takes hits off one. */
  constructor(root, pages, onWithheld) {
    this.#root = root;
    this.#pages = pages;
    this.#onWithheld = onWithheld;
  }

  async start() {
    this.#stopping.abort();
    const { signal } = (this.#stopping = new AbortController());
    while (!signal.aborted) {
      const isChecked = await this.#checkAll(signal);
      if (isChecked && !signal.aborted) this.#show();
      await new Promise((resume) => setTimeout(resume, PAUSE_MS));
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
      const { withheld } = await call("v1/receipts/open", { receipt: page.receipt }, PATIENCE_MS);
      this.#onWithheld(page, withheld);
    } catch (error) {
      doubt(...explain(error));
      throw error;
    } finally {
      clearTimeout(slow);
    }
  }

  async #checkAll(signal) {
    const waiting = this.#pages().filter((page) => page.items.size);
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
