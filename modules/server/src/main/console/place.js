// The URL's fragment says what is on screen, zone included, so that a link shows the same to all.

import { basis, identity } from "./api.js";

/** @typedef {Record<string, string | number | undefined>} Params */

const ZONE = "varve.zone";
const NUMBERED = ["e", "at", "from", "to"];

/** A cursor belongs to one search at one moment, and both may depend on the zone. */
export const FIRST_PAGE = { cursor: undefined, rows: undefined };

/** @returns {{page: string, params: Record<string, string>}} */
export function here(hash = location.hash) {
  const [page, query] = hash.replace(/^#\/?/, "").split(/\?(.*)/s);
  return { page, params: Object.fromEntries(new URLSearchParams(query)) };
}

/** Returns the zone in which dates are read and shown. */
export function zone() {
  return here().params.zone ?? preferredZone();
}

export function preferredZone() {
  return localStorage.getItem(ZONE) ?? Intl.DateTimeFormat().resolvedOptions().timeZone;
}

/** @param {string} name */
export function chooseZone(name) {
  localStorage.setItem(ZONE, name);
  go(here().page, { db: "", ...here().params, ...FIRST_PAGE, zone: name });
}

/**
 * Ids and transaction numbers mean something in one database only, so a link that may hold them
 * names it.
 * @param {string} page @param {Params} params
 */
export function link(page, params = {}) {
  const db = params.db ?? (NUMBERED.some((name) => params[name]) ? identity() : undefined);
  const given = Object.entries({ ...params, db, zone: params.zone ?? zone() })
    .filter(([, value]) => value !== undefined && value !== "")
    .map(([name, value]) => [name, String(value)]);
  return `#/${page}?${new URLSearchParams(given)}`;
}

/** Shows a page, or reads it again if it is showing. @param {string} page @param {Params} params */
export function go(page, params) {
  const hash = link(page, params);
  if (location.hash === hash) {
    refresh();
  } else {
    location.hash = hash;
  }
}

/**
 * Shows the page that a form asks for. If the link was refused after a restore, its numbers mean
 * something else now, so its database stays for as long as one of them does. The URL remembers the
 * refusal, since the next page may show something else.
 * @param {string} page @param {Params} fields
 */
export async function submit(page, fields) {
  const { params } = here();
  const old = numbersIn(params);
  const stays = wasRefused(params) && numbersIn(fields).some((number) => old.includes(number));
  // A link that names none is of the first database, as a basis that names none is.
  go(page, stays ? { ...fields, db: params.db ?? (await basis(0)).db, refused: 1 } : fields);
}

/** Any error counts for another database's link, since it may hide a refusal. @param {Params} params */
function wasRefused({ db, refused }) {
  const sign = db && db !== identity() ? ".problem" : '.problem[data-code="lost-history"]';
  return refused || document.querySelector(sign);
}

/** Lists what may be ids or transactions in the fields that are typed. @param {Params} fields */
function numbersIn({ q, args, v, at, from, to }) {
  return [q, args, v, at, from, to]
    .flatMap((typed) => String(typed).split(/[^\w.:-]+|":/))
    .flatMap((word) => /^t?(\d+)$/i.exec(word)?.[1] ?? []);
}

export function refresh() {
  dispatchEvent(new HashChangeEvent("hashchange"));
}
