// The token is kept by each open tab. A new tab asks the others for it.

const TOKEN = "varve.token";

export function token() {
  return sessionStorage.getItem(TOKEN);
}

export function hasToken() {
  return token() !== null;
}

/** @param {string | null} secret */
export function setToken(secret) {
  if (secret === null) {
    sessionStorage.removeItem(TOKEN);
  } else {
    sessionStorage.setItem(TOKEN, secret);
  }
}

/** Signs every tab out, since any that kept the token would hand it back. */
export function signOut() {
  new BroadcastChannel(TOKEN).postMessage({ signOut: true });
}

/** @param {() => void} signedIn runs if another tab signs this one in */
export function shareToken(signedIn) {
  const tabs = new BroadcastChannel(TOKEN);
  let waiting = !hasToken();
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
  tabs.postMessage({ ask: waiting });
}
