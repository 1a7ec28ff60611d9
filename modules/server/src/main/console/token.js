// The token is in the memory of each tab that shows the console. A new tab asks the others for it.
// A browser's storage outlives the tab and hears of no sign-out, so that only carries it over a load.

const TOKEN = "varve.token";
const HANDOVER = "varve.handover";
const CONSOLE_PATH = new URL("../", import.meta.url).pathname;
const CLOCK_ROUNDING_MS = 200;

/** @type {string | null} */
let held = null;

export function token() {
  return held;
}

export function hasToken() {
  return held !== null;
}

/** @param {string | null} secret */
export function setToken(secret) {
  held = secret;
}

/**
 * Takes the token from the page that this one replaced, and will leave it for the next. A page has
 * started to load by the time that it replaces another, and one that is reopened later has not.
 */
export function keepTokenOverLoads() {
  const left = JSON.parse(sessionStorage.getItem(HANDOVER) ?? "null");
  sessionStorage.removeItem(HANDOVER);
  if (
    left?.ms >= performance.timeOrigin - CLOCK_ROUNDING_MS &&
    left.ms <= Date.now() + CLOCK_ROUNDING_MS
  ) {
    held = left.token;
  }
  // Where a browser tells, nothing is left when a tab closes or goes anywhere but the console.
  const tells = "onpageswap" in globalThis && "navigation" in globalThis;
  addEventListener(tells ? "pageswap" : "pagehide", (event) => {
    const next = Reflect.get(event, "activation")?.entry.url;
    if (!tells || (next && new URL(next).pathname === CONSOLE_PATH)) {
      sessionStorage.setItem(HANDOVER, JSON.stringify({ token: held, ms: Date.now() }));
    }
  });
  addEventListener("pagehide", () => setToken(null));
}

/** Signs every tab out, since any that kept the token would hand it back. */
export function signOut() {
  new BroadcastChannel(TOKEN).postMessage({ signOut: true });
}

/** @param {() => void} signedIn runs if another tab signs this one in */
export function shareToken(signedIn) {
  const tabs = new BroadcastChannel(TOKEN);
  let waiting = false;
  tabs.addEventListener("message", ({ data }) => {
    if (data.signOut) {
      setToken(null);
      location.reload();
    } else if (data.ask && hasToken()) {
      tabs.postMessage({ token: token() });
    } else if (data.token && waiting && !hasToken()) {
      waiting = false;
      setToken(data.token);
      signedIn();
    }
  });
  const ask = () => {
    waiting = !hasToken();
    tabs.postMessage({ ask: waiting });
  };
  addEventListener("pageshow", ({ persisted }) => persisted && ask());
  ask();
}
