// Marks a search's words in a filing.
//
// The cluster marks the passages in the list. For the rest of the text the page looks for the query's words, roots
// and phrases itself, wherever they stand. That only guides the eye, and never decides what matches.

import { element } from "./dom.js";

const UNMARKED = new Set(
  `a an and are as at be but by can do does for from has how if in is it not of on or that the to v was what when which
   who with`.split(/\s+/),
);
const WORD = /[\p{L}\p{N}]+/gu;
const IN_WORD = String.raw`[[\p{L}\p{N}]--[\p{sc=Han}\p{sc=Hiragana}\p{sc=Katakana}\p{sc=Hangul}\p{sc=Thai}]]`;
/** Between two letters there may be a hyphen at a line's end, or a sign that stands for one. */
const BREAK = String.raw`(?:[\u00ad\u00ac\u0002\u001f\u200b\ufffe]\s*|-\r?\n\s*)?`;
/** Between two words there may be a footnote's number and a page mark. */
const GAP = String.raw`(?:(?<=\p{L}{2})\p{P}{0,3}\d{1,3})?[^\p{L}\p{N}]{1,20}(?:\*\d+[^\p{L}\p{N}]{1,20})?`;
/** A footnote's number may touch the end of a word. */
const BEFORE_CALL = String.raw`(?<=\p{L}{3})(?=\d{1,3}(?!${IN_WORD}))`;
/** These bound the page's work on a very long filing. Of a pasted paragraph, the longest words are kept. */
const MOST_TERMS = 24;
const MOST_MARKS = 5000;

/** Takes accents off. Each letter keeps its place. */
const fold = (text) => text.replace(/[\u00c0-\u024f]/g, (letter) => letter.normalize("NFD")[0]);

/** A phrase, a parenthesis of a group, or a word, which may have its own as in 12(b)(6). */
const TOKEN = /field:\(|[-!]?["“”][^"“”]*["“”]|[-!]?\(|\)|[^\s"“”()]+(?:\(\w+\))*[!*]?/g;
/** As the cluster writes a condition on a field, whose words are not sought in the text. */
const FIELD = /(?<=^|\s)(?:[a-z_]{2,}:|ti|ci|ju)\(/gi;
const CONNECTOR = /^[/+](\d+|s|p)$/i;

/**
 * The tokens of a query, less those that it excludes. A hit may have some of them, as under NOT (a AND b), but they are
 * not why it matched. Where it is unclear how far an exclusion goes, a mark too few does less harm than one too many.
 */
function wantedTokens(query) {
  const tokens = query.replace(FIELD, "field:(").match(TOKEN) ?? [];
  const hasOperators = tokens.some((token) => CONNECTOR.test(token) || /^(AND|OR|NOT)$|["“”!*]$|^\($/.test(token));
  const is = (operator, token = "") => (hasOperators ? token.toUpperCase() : token) === operator;
  const joins = (token = "") => is("OR", token) || /^\|\|?$/.test(token) || CONNECTOR.test(token);
  const mayBeOfCitation = (token = "") => /[\d§.]/.test(token) && !/["“”]/.test(token);
  const opens = (token = "") => /[({]$/.test(token);

  let place = 0;
  const skipItem = () => {
    if (opens(tokens[place++])) {
      skipRest();
      place++;
    }
  };
  const skipRest = () => {
    while (place < tokens.length && tokens[place] !== ")") skipItem();
  };
  const skipExcluded = () => {
    do skipItem();
    while (place < tokens.length && (joins(tokens[place - 1]) || joins(tokens[place]) || mayBeOfCitation(tokens[place])));
  };
  const wanted = [];
  while (place < tokens.length) {
    const token = tokens[place];
    if (token === "%" || (is("BUT", token) && is("NOT", tokens[place + 1]))) skipRest();
    else if (token === "field:(") skipItem();
    else if (/^[-!](?!-).*[^-]$/.test(token)) skipExcluded();
    else if (is("NOT", token)) {
      place++;
      skipExcluded();
    } else wanted.push(tokens[place++]);
  }
  return wanted;
}

const spelled = (word) => [...word].join(BREAK);

/** A pattern for each word, root and phrase that a search looks for. `understood` and the words' `forms` are the cluster's. */
export function termsOf({ understood, forms, syntax }) {
  const query = fold(understood ?? "").replace(/['’]s\b/g, "").replaceAll("{", " { ").replaceAll("}", " ) ");
  const formsOf = (word) => forms?.find((all) => all.includes(word));
  // `understood` may be the query as it was typed, in which an excluded name has no quotes.
  const isUnmarked = (word) => UNMARKED.has(word) || (forms && /^[a-z]+$/.test(word) && !formsOf(word));
  const inflected = (word) => `(?:${(formsOf(word) ?? [word]).map(spelled).join("|")})`;
  const items = syntax === "plain" ? query.match(WORD) : wantedTokens(query);
  const patterns = (items ?? []).flatMap((item) => {
    const words = item.toLowerCase().match(WORD) ?? [];
    if (!words.length || CONNECTOR.test(item) || (words.length === 1 && isUnmarked(words[0]))) return [];
    // Initials may be written with nothing between them.
    const gap = (word, place) => (place === 0 ? "" : word.length === 1 ? `(?:${GAP})?` : GAP);
    const isExact = (word) => /[!*]/.test(item) || query.toLowerCase().includes(`#${word}`);
    const letters = words.map((word, place) => gap(word, place) + (isExact(word) ? spelled(word) : inflected(word))).join("");
    const ending = /[!*]["“”)]*$/.test(item) ? `${IN_WORD}*` : `(?:(?!${IN_WORD})|${BEFORE_CALL})`;
    return [`(?<!${IN_WORD})${letters}${ending}`];
  });
  const longest = [...new Set(patterns)].sort((a, b) => b.length - a.length).slice(0, MOST_TERMS);
  return longest.map((pattern) => new RegExp(pattern, "giv"));
}

/** The places of `terms` in `text`, as `[start, end]`. */
export function placesOf(terms, text) {
  const folded = fold(text);
  const places = [];
  for (const term of terms) {
    const most = places.length + MOST_MARKS / terms.length;
    for (const found of folded.matchAll(term)) {
      if (places.push([found.index, found.index + found[0].length]) >= most) break;
    }
  }
  return places;
}

/** Turns the API's places in `text`, which count code points, into those of a JavaScript string. */
export function unitsOf(text) {
  const wide = [...text.matchAll(/[\u{10000}-\u{10ffff}]/gu)].map(({ index }, before) => index - before);
  return (point) => point + wide.filter((at) => at < point).length;
}

/** The places of a snippet's highlights. */
export function highlighted({ text, highlights }, offset = 0) {
  const unit = unitsOf(text);
  return highlights.map((ends) => ends.map((end) => offset + unit(end)));
}

/** `text` as nodes, with `places` marked. Of those that overlap, the first and longest is. */
export function marked(text, places) {
  const nodes = [];
  let done = 0;
  for (const [start, end] of places.toSorted((a, b) => a[0] - b[0] || b[1] - a[1])) {
    if (start < done) continue;
    nodes.push(text.slice(done, start), element("mark", {}, text.slice(start, end)));
    done = end;
  }
  return [...nodes, text.slice(done)];
}
