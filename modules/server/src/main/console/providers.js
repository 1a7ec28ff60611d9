// The OpenID Connect providers through which the console can sign in.

/**
 * @typedef {{name: string, issuer: string, client: string, scope: string,
 *   authorizationEndpoint: string, tokenEndpoint: string}} Provider
 */

import { leaveToSignIn } from "./caller.js";
import { h } from "./dom.js";

const PATIENCE_MS = 4000;

/** @returns {Promise<Provider[]>} */
export async function providers() {
  const signal = AbortSignal.timeout(PATIENCE_MS);
  const reply = await (await fetch(new URL("providers", import.meta.url), { signal })).json();
  if (reply.error) {
    throw new Error(reply.error.message);
  }
  return reply.result;
}

/** Returns a button for each provider, which leads back to the page that is open. */
export async function providerButtons() {
  return (await providers()).map(({ name }) => {
    const href = `console/sign-in.html?provider=${name}${location.hash}`;
    const click = (/** @type {Event} */ event) => {
      event.preventDefault();
      leaveToSignIn(href);
    };
    return h("a", { class: "button", href, click }, `Continue with ${name}`);
  });
}
