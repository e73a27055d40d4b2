// Turns the search form into a filter, and a request into words. What can't be applied is an error, and is never dropped.

import { count, duration, time } from "./dom.js";
import { RELATIONS } from "./related.js";
import { isDateField } from "./roles.js";

/** What a search has unless it asks for more. */
export const CANDIDATES = 100;
/** A quote inside is doubled. */
const QUOTED = String.raw`"((?:[^"]|"")*)"`;
/** Read as part of a value, these would match nothing, where a list, a range or a pattern was meant. */
const NEEDS_QUOTES = /[,;|*=<>"“”]|^['‘![]/;
const NAME_AND_VALUE = /^([^=<>!~"“”]*[^=<>!~"“”:\s])\s*=\s*(.+)$/;

const quote = (text) => `"${text.replaceAll('"', '""')}"`;
const unquote = (inner) => inner.replaceAll('""', '"');

/** The courts in a list as people type it. Each has its `name`, and `isExact` if that is in quotes. */
export function splitCourts(text) {
  const items = [...text.matchAll(new RegExp(String.raw`\s*${QUOTED}|[^,;]+`, "g"))];
  const courts = items.map(([bare, inner]) => ({ name: (inner === undefined ? bare : unquote(inner)).trim(), isExact: inner !== undefined }));
  return courts.filter(({ name, isExact }) => name || isExact);
}

export const joinCourts = (courts) => courts.map(({ name, isExact }) => (isExact ? quote(name) : name)).join(", ");

export const courtsOf = (params) => splitCourts(params.get("court") ?? "");

/** Fields compare by case, which people don't keep to when they type a court. */
export const spellings = ({ name, isExact }) => (isExact ? [name] : [...new Set([name, name.toLowerCase(), name.toUpperCase()])]);

export function filterOf(params, date) {
  const filter = new Map();
  // A link that names its commits must give the hits that it gave when it was made.
  const isAsWritten = params.has("at");
  const courts = courtsOf(params);
  if (courts.length) filter.set("court", courts.flatMap((court) => (isAsWritten ? court.name : spellings(court))));

  const [gte, lte] = ["from", "to"].map((name) => params.get(name) || undefined);
  // A date's box takes a year of two digits as one of the first century.
  const odd = [gte, lte].find((date) => date && !/^[1-9]\d{3}-/.test(date));
  if (odd && !isAsWritten) throw new Error(`A date has the year ${odd.split("-")[0]}. Write its year in four digits, such as 2010.`);
  if (gte > lte) throw new Error("“Filed from” is later than “to”, so no filing could match.");
  if (gte || lte) filter.set(date, { gte, lte });

  if (params.get("field")) {
    const [, name, value] = params.get("field").trim().match(NAME_AND_VALUE) ?? [];
    if (!name) throw new Error("Write the other field as name=value, such as docket=24-1138. For a range of dates, use “Filed from” and “to”.");
    if (filter.has(name)) {
      const control = name === "court" ? "Courts" : "Filed";
      throw new Error(`“${control}” and “Other field” both set ${name}. Use “${control}” alone.`);
    }
    filter.set(name, isAsWritten ? value : valueOf(name, value));
  }
  if (params.get("except")) filter.set("$not", excludedBy(params.get("except")));
  return Object.fromEntries(filter);
}

/** Each value of “Leave out”: its field's `name`, the value as it was `typed`, and what is `sought` for it. */
export function exclusionsOf(typed) {
  const [, name, value] = typed.trim().match(NAME_AND_VALUE) ?? [];
  if (!name) throw new Error("Write what to leave out as name=value, such as court=ca9.");
  if (name !== "court") return [{ name, typed: value, sought: valueOf(name, value, "Leave out") }];
  const courts = splitCourts(value);
  if (!courts.length || courts.some((court) => !court.isExact && NEEDS_QUOTES.test(court.name))) {
    throw new Error('“Leave out” takes one field, as in court=ca9, ca5. Put a court that has signs in its name in straight quotes (").');
  }
  return courts.map((court) => ({ name, typed: court.name, sought: spellings(court) }));
}

function excludedBy(typed) {
  const all = exclusionsOf(typed);
  const [{ name, sought }] = all;
  return { [name]: name === "court" ? all.flatMap((court) => court.sought) : sought };
}

function valueOf(name, typed, control = "Other field") {
  const [, inner] = typed.match(new RegExp(`^${QUOTED}$`)) ?? [];
  if (inner !== undefined) return unquote(inner);
  if (!NEEDS_QUOTES.test(typed)) return typed;
  const several = name === "court" ? " For several courts, use “Courts”." : "";
  throw new Error(`“${control}” takes one exact value.${several} If all of this is the value, write ${name}=${quote(typed)}.`);
}

/** The courts to type for a filter's `names`. */
export function courtsNamed(names) {
  const courts = [];
  for (const name of names) {
    if (courts.flatMap(spellings).includes(name)) continue;
    courts.push({ name, isExact: !spellings({ name }).every((other) => names.includes(other)) });
  }
  return courts;
}

/** A request's filter, for people to read. A receipt gives a list of filters if a field has several conditions. */
export function describeFilter(filter) {
  const words = { gt: "after", gte: "from", lt: "before", lte: "to" };
  const describe = (condition) => {
    if (typeof condition !== "object") return `is ${quote(String(condition))}`;
    if (Array.isArray(condition)) return `is ${courtsNamed(condition.map(String)).map((court) => joinCourts([court])).join(" or ")}`;
    if ("exists" in condition) return condition.exists ? "is given" : "is not given";
    return Object.entries(condition).filter(([, value]) => value !== undefined).map(([bound, value]) => `${words[bound]} ${value}`).join(" ");
  };
  const conditions = [filter ?? {}].flat().flatMap(Object.entries);
  const nested = (inner) => `(${describeFilter(inner) || "any filing"})`;
  const describeEntry = ([name, condition]) => {
    if (name === "$not") return `not ${nested(condition)}`;
    if (name === "$any") return condition.map(nested).join(" or ") || "no filing";
    return `${name} ${describe(condition)}`;
  };
  return conditions.map(describeEntry).join("; ");
}

/** What a request looks for, apart from its filter. */
export function describeSought(request, quoted = (words) => words) {
  const related = Object.entries(RELATIONS).filter(([key]) => request[key]).map(([key, words]) => `${words} ${request[key]}`);
  const sought = request.text ? quoted(request.text) : request.vector && "a vector";
  return [sought, ...related].filter(Boolean).join(" among ") || "every filing";
}

/** A search's `sort` in words, or nothing. */
export function describeOrder(sort = {}) {
  const [field, direction] = Object.entries(sort)[0] ?? [];
  if (isDateField(field)) return direction === "desc" ? "newest first" : "oldest first";
  return field && `by ${field}, ${direction === "desc" ? "descending" : "ascending"}`;
}

export function describeSearch(request) {
  const filter = describeFilter(request.filter);
  return [describeSought(request, (text) => (/["“”]/.test(text) ? `the search ${text}` : `“${text}”`)), filter && `where ${filter}`, describeOrder(request.sort)].filter(Boolean).join(", ");
}

/** What a search has one result for each of. */
export const describeGroup = ({ collapse }) => [collapse].flat().join(" of each ");

/** The moment of a search, from its answer. */
export const timeOf = ({ stages }) => time(Object.values(stages).map((stage) => stage.commit_time).sort().at(-1));

/** All else in a request that decides its hits. A link may hold the receipt of a program's search, too. `earlier` is the search that its `since` names. */
export function describeOptions(request, earlier) {
  const candidates = request.candidates ?? Math.max(CANDIDATES, request.limit ?? 0);
  const options = [
    request.syntax === "plain" && "pasted text, no operators",
    request.collapse !== undefined && request.collapse !== null && `one result for each ${describeGroup(request)}`,
    request.passages && `up to ${request.passages} ${request.passages === 1 ? "passage" : "passages"} of each, with pages`,
    candidates !== CANDIDATES && `list up to ${count(candidates)}`,
    request.max_staleness_ms && `current to within ${duration(request.max_staleness_ms)}`,
    request.text && request.vector && "with a vector",
    request.tokens && "reranked by token vectors",
    request.keyword_only && "keywords only",
    request.same_revision && "one revision in all indexes",
    request.since && `only what was new since ${earlier ? `the search of ${timeOf(earlier)}` : `an earlier search, at commits ${request.since}`}`,
    request.text && request.plurals === false && "exact words, no plurals",
    request.exact && "every vector scanned",
  ];
  return options.filter(Boolean).join("; ");
}
