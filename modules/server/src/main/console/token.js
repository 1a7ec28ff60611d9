// All tabs have one token, which is in the memory of each. A new tab asks the others for it.
// A browser's storage outlives the tab, so that only carries it over a load.

const TOKEN = "varve.token";
const HANDOVER = "varve.handover";
const PAD = "varve.pad.";
const CONSOLE_PATH = new URL("../", import.meta.url).pathname;
const CLOCK_ROUNDING_MS = 200;
const RELOAD_AGAIN_MS = 5 * 60_000;

/** @type {string | null} */
let held = null;

/** @type {BroadcastChannel | undefined} */
let channel;

function otherTabs() {
  channel ??= new BroadcastChannel(TOKEN);
  return channel;
}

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

/** Takes the token from the page that this one replaced, and will leave it for the next. */
export function keepTokenOverLoads() {
  take();
  addEventListener("pageshow", ({ persisted }) => persisted && take());
  // Where a browser tells, nothing is left when a tab closes or goes anywhere but the console.
  const tells = "onpageswap" in globalThis && "navigation" in globalThis;
  addEventListener(tells ? "pageswap" : "pagehide", (event) => {
    const next = Reflect.get(event, "activation")?.entry.url;
    if (held && (!tells || (next && new URL(next).pathname === CONSOLE_PATH))) {
      leave(held);
    }
  });
  addEventListener("pagehide", () => setToken(null));
}

/**
 * Leaves the token in this tab's storage, masked by a pad that any tab can destroy.
 * @param {string} secret
 */
function leave(secret) {
  const pad = [...crypto.getRandomValues(new Uint8Array(secret.length))];
  const name = `${PAD}${Math.random()}`;
  const masked = pad.map((mask, i) => mask ^ secret.charCodeAt(i));
  localStorage.setItem(name, JSON.stringify({ pad, ms: Date.now() }));
  sessionStorage.setItem(HANDOVER, JSON.stringify({ name, masked }));
}

/**
 * A page has started to load by the time that it replaces another, and one that is reopened later
 * has not. Only a reload may come later, since the load before it may have run no script.
 */
function take() {
  /** @type {{name: string, masked: number[]}} */
  const { name, masked } = JSON.parse(sessionStorage.getItem(HANDOVER) ?? "{}");
  const { pad, ms } = JSON.parse(localStorage.getItem(name) ?? "{}");
  sessionStorage.removeItem(HANDOVER);
  localStorage.removeItem(name);
  const reloaded = performance
    .getEntriesByType("navigation")
    .some((load) => Reflect.get(load, "type") === "reload");
  if (
    ms >= performance.timeOrigin - (reloaded ? RELOAD_AGAIN_MS : CLOCK_ROUNDING_MS) &&
    ms <= Date.now() + CLOCK_ROUNDING_MS
  ) {
    held = String.fromCharCode(...masked.map((code, i) => code ^ pad[i]));
  }
}

/** Takes the token from each tab that runs no script, since that would hand it back later. */
function destroyPads() {
  for (const name of Object.keys(localStorage).filter((key) => key.startsWith(PAD))) {
    localStorage.removeItem(name);
  }
}

/** Signs every tab in, in place of whoever was. @param {string} secret */
export function signInWith(secret) {
  destroyPads();
  setToken(secret);
  otherTabs().postMessage({ signIn: secret });
}

/** Signs every tab out. This one hears of it as the others do. */
export function signOut() {
  destroyPads();
  new BroadcastChannel(TOKEN).postMessage({ signOut: true });
}

/**
 * @param {() => void} signedIn runs if another tab signs this one in
 * @param {() => void} signedOut must clear the screen, since a reload waits for the peer
 */
export function shareToken(signedIn, signedOut) {
  const tabs = otherTabs();
  let waiting = false;
  tabs.addEventListener("message", ({ data }) => {
    const given = data.signIn ?? (waiting && !hasToken() ? data.token : undefined);
    if (data.signOut) {
      setToken(null);
      signedOut();
      location.reload();
    } else if (data.ask && hasToken()) {
      tabs.postMessage({ token: token() });
    } else if (given && given !== token()) {
      waiting = false;
      setToken(given);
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
