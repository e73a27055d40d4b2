// Turns the search form into a filter. What can't be applied is an error, and is never dropped.

/** The courts in a list as people type it. Quotes keep a name that has a comma whole. */
export const splitCourts = (text) =>
  [...text.matchAll(/\s*"([^"]+)"|[^,;]+/g)].map(([bare, quoted]) => (quoted ?? bare).trim()).filter(Boolean);

export const joinCourts = (courts) => courts.map((court) => (/[,;]/.test(court) ? `"${court}"` : court)).join(", ");

export const courtsOf = (params) => splitCourts(params.get("court") ?? "");

/** Fields compare by case, which people don't keep to when they type a court. */
export const spellings = (court) => [...new Set([court, court.toLowerCase(), court.toUpperCase()])];

export function filterOf(params) {
  const filter = new Map();
  const courts = courtsOf(params);
  // A link that names its commits must give the hits that it gave when it was made.
  if (courts.length) filter.set("court", params.has("at") ? courts : courts.flatMap(spellings));

  const [gte, lte] = ["from", "to"].map((name) => params.get(name) ?? undefined);
  if (gte > lte) throw new Error("“Filed from” is later than “to”, so no filing could match.");
  if (gte || lte) filter.set("filed", { gte, lte });

  if (params.has("field")) {
    const [, name, value] = params.get("field").trim().match(/^([^=]+?)\s*=\s*(.+)$/) ?? [];
    if (!name) throw new Error("Write the other field as name=value, such as docket=24-1138.");
    if (filter.has(name)) {
      const control = name === "court" ? "Courts" : "Filed";
      throw new Error(`“${control}” and “Other field” both set ${name}. Use “${control}” alone.`);
    }
    filter.set(name, value);
  }
  return Object.fromEntries(filter);
}

const withoutOtherCases = (values) =>
  values.filter((value, place) => !values.slice(0, place).some((earlier) => spellings(earlier).includes(value)));

/** A request's filter, for people to read. */
export function describeFilter(filter = {}) {
  const words = { gt: "after", gte: "from", lt: "before", lte: "to" };
  const describe = (condition) => {
    if (typeof condition !== "object") return `is ${condition}`;
    if (Array.isArray(condition)) return `is ${withoutOtherCases(condition.map(String)).join(" or ")}`;
    return Object.entries(condition).filter(([, value]) => value !== undefined).map(([bound, value]) => `${words[bound]} ${value}`).join(" ");
  };
  return Object.entries(filter).map(([name, condition]) => `${name} ${describe(condition)}`).join("; ");
}

/** A search's `sort` in words, or nothing. */
export function describeOrder(sort = {}) {
  const [field, direction] = Object.entries(sort)[0] ?? [];
  if (field === "filed") return direction === "desc" ? "newest first" : "oldest first";
  return field && `by ${field}, ${direction === "desc" ? "descending" : "ascending"}`;
}
