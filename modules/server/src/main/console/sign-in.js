// Signs in at a provider, by the authorization code flow with PKCE. This page shows no data, and is
// the only one that may call anything but its peer.

import { h, problem } from "./dom.js";
import { providers } from "./providers.js";
import { keepTokenOverLoads, signInWith } from "./token.js";

const PENDING = "varve.sign-in";
const THIS_PAGE = location.origin + location.pathname;

/** @param {Uint8Array} bytes */
function base64url(bytes) {
  return btoa(String.fromCharCode(...bytes))
    .replaceAll("+", "-")
    .replaceAll("/", "_")
    .replaceAll("=", "");
}

function randomText() {
  return base64url(crypto.getRandomValues(new Uint8Array(32)));
}

/** @param {string | null} name */
async function leave(name) {
  const provider = (await providers()).find((one) => one.name === name);
  if (!provider) {
    throw new Error("This peer knows no such provider.");
  }
  const [state, verifier] = [randomText(), randomText()];
  sessionStorage.setItem(
    PENDING,
    JSON.stringify({ provider, state, verifier, place: location.hash }),
  );
  const challenge = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(verifier));
  const url = new URL(provider.authorizationEndpoint);
  for (const [key, value] of Object.entries({
    response_type: "code",
    client_id: provider.client,
    redirect_uri: THIS_PAGE,
    scope: provider.scope,
    state,
    code_challenge: base64url(new Uint8Array(challenge)),
    code_challenge_method: "S256",
  })) {
    url.searchParams.set(key, value);
  }
  location.replace(url);
}

/** @param {URLSearchParams} answer */
async function arrive(answer) {
  const pending = JSON.parse(sessionStorage.getItem(PENDING) ?? "null");
  sessionStorage.removeItem(PENDING);
  history.replaceState(null, "", THIS_PAGE);
  if (
    pending?.state !== answer.get("state") ||
    (answer.has("iss") && answer.get("iss") !== pending.provider.issuer)
  ) {
    throw new Error("This sign-in was not started in this tab.");
  }
  requireSuccess(Object.fromEntries(answer));
  const body = new URLSearchParams({
    grant_type: "authorization_code",
    code: answer.get("code") ?? "",
    client_id: pending.provider.client,
    redirect_uri: THIS_PAGE,
    code_verifier: pending.verifier,
  });
  const reply = await fetch(pending.provider.tokenEndpoint, { method: "POST", body }).catch(() => {
    throw new Error(
      `The provider does not answer, or does not allow calls from ${location.origin}.`,
    );
  });
  const tokens = await reply.json();
  requireSuccess(tokens);
  keepTokenOverLoads();
  signInWith(tokens.access_token);
  location.replace(`../${pending.place}`);
}

/** @param {Record<string, string>} reply */
function requireSuccess({ error, error_description: description }) {
  if (error) {
    throw new Error(`The provider refused: ${description ?? error}`);
  }
}

const query = new URLSearchParams(location.search);
try {
  await (query.has("provider") ? leave(query.get("provider")) : arrive(query));
} catch (error) {
  document.querySelector("main")?.append(problem(error), h("a", { href: "../" }, "Try again"));
}
