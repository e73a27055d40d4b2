// The one dialog. It is a step in the browser's history, so Back closes it and Forward opens it again.

import { byId } from "./dom.js";
import { VISITED } from "./tab.js";

/** What opens the dialog of each step again. It asks the cluster anew, since the filing may have been sealed. */
const reopeners = new Map();
/** How far each step's dialog was scrolled when the reader went elsewhere. */
const places = new Map();
let shownStep;

/** Returns whether the reader is back at an earlier place in it. */
export function showDialog(reopen, ...children) {
  const step = history.state?.dialog ?? `${performance.timeOrigin} ${reopeners.size}`;
  reopeners.set(step, reopen);
  if (!history.state?.dialog) history.pushState({ dialog: step }, "");
  byId("dialog-body").replaceChildren(...children.filter(Boolean));
  if (!byId("dialog").open) byId("dialog").showModal();
  // With the focus on Close, Space would close the dialog and not scroll it.
  byId("dialog-body").focus({ preventScroll: true });
  byId("dialog").scrollTop = places.get(step) ?? 0;
  shownStep = step;
  return places.has(step);
}

export function leaveDialog() {
  if (byId("dialog").open) places.set(shownStep, byId("dialog").scrollTop);
  byId("dialog").close();
}

/** Makes the dialog agree with the history's current step. */
export function followHistory() {
  const reopen = reopeners.get(history.state?.dialog);
  if (reopen) return reopen();
  // A step from before a reload has nothing to open.
  history.replaceState(VISITED, "");
  byId("dialog").close();
}

byId("dialog").addEventListener("close", ({ target }) => {
  if (target.open) return;
  // What it showed may be sealed later.
  byId("dialog-body").replaceChildren();
  if (history.state?.dialog) history.back();
});
