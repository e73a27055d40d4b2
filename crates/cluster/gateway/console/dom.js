// Builds the page. Strings become text nodes, and nothing is ever parsed as HTML, so a filing can't hold markup.

export const byId = (id) => document.getElementById(id);

const windows1252 = new TextDecoder("windows-1252");

/** Much old text has Windows' dashes and quotation marks as control characters, such as U+0097. Each keeps its place. */
export const legible = (text) => text.replace(/[\x80-\x9f]/g, (control) => windows1252.decode(Uint8Array.of(control.charCodeAt())));

/** A field's value, or its several. */
export const spelledOut = (value) => legible([value].flat().join(", "));

export function element(tag, properties, ...children) {
  const node = Object.assign(document.createElement(tag), properties);
  const shown = children.filter((child) => child !== null && child !== undefined && child !== false);
  node.append(...shown.map((child) => (typeof child === "string" ? legible(child) : child)));
  return node;
}

export function table(headings, rows) {
  const cell = (value, column) => {
    const made = element("td", { className: value === null || value === undefined ? "absent" : "" }, value ?? "–");
    made.dataset.heading = headings[column];
    return made;
  };
  const top = element("tr", {}, ...headings.map((heading) => element("th", {}, heading)));
  return element("table", {}, top, ...rows.map((values) => element("tr", {}, ...values.map(cell))));
}

/** `kind` is "success", "info", "warning" or "error". */
export const notice = (kind, ...children) => element("div", { className: `notice ${kind}` }, ...children);

/** Something that most readers don't need, behind a `summary` to click on. */
export const folded = (summary, ...children) => element("details", {}, element("summary", {}, summary), ...children);

export const count = (number) => number.toLocaleString("en");

/** Rounded up, so that an age is never understated. */
export function duration(ms) {
  const units = [[864e5, "day"], [36e5, "hour"], [6e4, "minute"], [1e3, "second"]];
  const [size, unit] = units.find(([size]) => ms >= size) ?? [];
  if (!size) return `${ms} ms`;
  return (Math.ceil((ms / size) * 10) / 10).toLocaleString("en", { style: "unit", unit, unitDisplay: "long" });
}

/** `when` is RFC 3339, or milliseconds. */
export const time = (when) => when && `${new Date(when).toISOString().slice(0, 19).replace("T", " ")} UTC`;
