// Builds the page. Strings become text nodes, and nothing is ever parsed as HTML, so a filing can't hold markup.

export const byId = (id) => document.getElementById(id);

export function element(tag, properties, ...children) {
  const node = Object.assign(document.createElement(tag), properties);
  node.append(...children.filter((child) => child !== null && child !== undefined && child !== false));
  return node;
}

export function table(headings, rows) {
  const row = (tag, cells) => element("tr", {}, ...cells.map((cell) => element(tag, {}, cell ?? "–")));
  return element("table", {}, row("th", headings), ...rows.map((cells) => row("td", cells)));
}

/** `kind` is "info", "warning" or "error". */
export const notice = (kind, ...children) => element("p", { className: `notice ${kind}` }, ...children);

export function showDialog(...children) {
  byId("dialog-body").replaceChildren(...children.filter(Boolean));
  if (!byId("dialog").open) byId("dialog").showModal();
  byId("dialog").scrollTop = 0;
}

export function duration(ms) {
  const [size, unit] = [[864e5, "days"], [36e5, "h"], [6e4, "min"], [1e3, "s"]].find(([size]) => ms >= size) ?? [];
  return size ? `${(ms / size).toFixed(1)} ${unit}` : `${ms} ms`;
}

export const time = (text) => text && `${text.slice(0, 10)} ${text.slice(11, 19)} UTC`;

/** A snippet's text, with its highlights marked. They count code points, which a JavaScript string does not. */
export function* marked({ text, highlights }) {
  const points = [...text];
  let done = 0;
  for (const [start, end] of highlights) {
    yield points.slice(done, start).join("");
    yield element("mark", {}, points.slice(start, end).join(""));
    done = end;
  }
  yield points.slice(done).join("");
}
