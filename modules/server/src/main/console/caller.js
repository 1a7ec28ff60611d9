// Who is signed in, and which of the tab's addresses are theirs. An address holds what was typed
// and found, and the browser keeps it, so each is marked with its caller and shown to no other.

import { call } from "./api.js";
import { refresh } from "./place.js";
import { token } from "./token.js";

/** @typedef {{name: string, role: string, groups: string[], admin: boolean}} Caller */

const PATIENCE_MS = 4000;
const BLANK = "#/";
const PUT_AWAY = "varve.put-away";

/** @type {{token: string | null, caller: Caller} | undefined} */
let asked;

/** Returns whose the token is, if the peer has said. */
export function caller() {
  return asked?.token === token() ? asked.caller : undefined;
}

export async function askForCaller() {
  asked = {
    token: token(),
    caller: await call("v1/token", undefined, { patienceMs: PATIENCE_MS }),
  };
}

/**
 * Makes the address the caller's own, or leaves it for Find if it is another's. While the caller
 * is unknown, anybody's address is put away. A link that was opened for nobody yet stays.
 */
export function guardAddress() {
  const { owner, place = location.hash } = history.state ?? {};
  const known = caller();
  if (known) {
    const own = JSON.stringify([known.name, known.role, known.groups.toSorted()]);
    history.replaceState({ owner: own }, "", (owner ?? own) === own ? place : BLANK);
  } else if (owner) {
    history.replaceState({ owner, place }, "", BLANK);
  }
}

/** A step between two addresses that are both blank changes no hash, so the browser reports none. */
export function followBlankAddresses() {
  addEventListener("popstate", () => location.hash === BLANK && refresh());
}

/** Goes to a provider. No entry stays behind, since a link in it would be nobody's. @param {string} url */
export function leaveToSignIn(url) {
  sessionStorage.setItem(PUT_AWAY, JSON.stringify(history.state));
  location.replace(url);
}

/** Takes back what was put away before a visit to a provider. */
export function returnFromSignIn() {
  const state = JSON.parse(sessionStorage.getItem(PUT_AWAY) ?? "null");
  sessionStorage.removeItem(PUT_AWAY);
  if (state && location.hash === BLANK) {
    history.replaceState(state, "");
  }
}
