// Which fields have a case's title, citations and date. An admin can change that, so each new list asks again.

import { SEARCH_MS, call } from "./api.js";
import { spelledOut } from "./dom.js";

const USUAL = { title: "title", citation: "citation", date: "filed" };

export const roles = { ...USUAL };

export const learnRoles = async () => Object.assign(roles, await call("v1/fields"));

/** The field that has a role in this filing. One from an old link may have only the usual field. */
export const fieldFor = (role, fields) => (Object.hasOwn(fields, roles[role]) ? roles[role] : USUAL[role]);

export const titleOf = (hit) => spelledOut(hit.fields[fieldFor("title", hit.fields)] ?? "").trim() || hit.id;

export const isDateField = (field) => [roles.date, USUAL.date].includes(field);

/** The field that dates and orders go by. An admin who wants no ranking by age gives that role to a field which no filing has. */
export async function dateField() {
  const { date } = roles;
  if (date === USUAL.date) return date;
  const { hits } = await call("v1/search", { filter: { [date]: { exists: true } }, limit: 1, timeout_ms: SEARCH_MS });
  return hits.length ? date : USUAL.date;
}
