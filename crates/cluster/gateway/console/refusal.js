// Turns the API's refusals, which are written for programmers, into sentences that a reader can act on.

import { searchAddress } from "./address.js";
import { askForKey, isOutage } from "./api.js";
import { byId, duration, element, folded, notice } from "./dom.js";
import { commitsView, stalenessOf } from "./freshness.js";
import { isDateField } from "./roles.js";

export const UNAVAILABLE = "Search is not available at the moment. Try again shortly, and tell your operator if it lasts.";
const MAY_NOT_SEARCH = "This API key may not search. Paste one that may, or ask your operator for one.";
/** The place, the words there and the cause, in the refusal of a malformed query. */
const MALFORMED = /^`text`: at character (\d+) of the query \((?:`(.*)`|its end)\): (.*?)(?:\. To search for the words alone.*)?$/s;

const UNSEARCHABLE = /^`text`: the field `(.*?)` is not searchable/;

export const forOperator = (error) => folded("For your operator", error.message);

/** A link to the search of `params`, with some of them changed. Null takes one away. */
export function searchLink(params, changes, text) {
  const changed = Object.entries({ ...Object.fromEntries(params), ...changes }).filter(([, value]) => value !== null);
  return element("a", { href: searchAddress(changed) }, text);
}

/** Where a malformed query goes wrong, in code points from 0, or nothing. */
export function placeOfMistake(error) {
  const character = error.message.match(MALFORMED)?.[1];
  return character && character - 1;
}

const needsKey = (error) => error.needsKey || (error.code === "forbidden" && sessionStorage.getItem("key"));

/** `params` are those of the search that was refused, if it was one. A refusal of the key leads to the key's form, which says why. */
export function refusal(error, params) {
  const said = notice("error", ...explain(error, params));
  if (!needsKey(error)) return said;
  byId("sign-in").elements.key.focus();
  return element("span", {});
}

/** For a call that the page repeats by itself while there is an outage. */
export const refusalWhileTrying = (error) => notice("error", isOutage(error) && "This page keeps trying. ", ...explain(error));

export function explain(error, params) {
  const [malformed, , words, cause] = error.message.match(MALFORMED) ?? [];
  if (malformed) {
    const sentence = `This search can't be read at ${words ? `“${words}”` : "its end"}: ${cause.replace("`filter`", "“Other field”")}.`;
    if (error.code === "too_large") return [sentence];
    return [`${sentence} Correct it, or `, searchLink(params, { plain: "on" }, "search for the words alone"), "."];
  }
  const [, field] = error.message.match(UNSEARCHABLE) ?? [];
  if (field) {
    const name = field.toLowerCase();
    const isDate = isDateField(name) || ["date", "year"].includes(name);
    const control = /^courts?$/.test(name) ? "“Courts”" : isDate ? "“Filed from” and “to”" : `“Other field”, as in ${field}=value`;
    return [`“${field}:” can't be searched among the words. Take it out, and use ${control}.`, forOperator(error)];
  }
  switch (error.code) {
    case "too_stale":
      return [
        `The results would be ${duration(stalenessOf(error.stages))} out of date, which is more than you allowed. Try later, or `,
        params?.has("pages")
          ? element("a", { href: `#new?stale=on&pages=${params.get("pages")}` }, "show them anyway")
          : searchLink(params, { limit: null }, "show them anyway"),
        ".",
        folded("For your operator", error.message, commitsView(error.stages)),
      ];
    case "unavailable":
      return [UNAVAILABLE, forOperator(error)];
    case "overloaded":
      return ["The search service is too busy at the moment. Try again in a few seconds.", forOperator(error)];
    case "hold_budget":
      return ["There is no room for another hold. Ask your operator to end some.", forOperator(error)];
    case "forbidden":
      if (!needsKey(error)) return [error.message];
      askForKey(MAY_NOT_SEARCH);
      return [MAY_NOT_SEARCH];
    default:
      return [error.message];
  }
}
