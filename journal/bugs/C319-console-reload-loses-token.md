# A second reload of the console signs out

## Found by

A model that tested the clients.

## How it showed

With 300 ms of latency, a reload during another showed "Sign in". So did a reload after one that was made offline. Only the sign-in is lost.

## Cause

The fix of [S86](S86-console-sign-out-misses-a-tab.md). A page took the token only if it was left as that page began to load, since a page that runs no script hears of no sign-out. The page in between ran none, so it did not leave the token again.

## Fix

In part. A sign-out no longer needs a tab to hear it. The token is left in the tab's storage under a random pad. The pad is in `localStorage`, where a sign-out in any tab destroys it.
So a reload may take a token that was left up to five minutes before. No other load may, which keeps [S87](S87-console-token-outlives-browser.md) fixed: Chromium was quit on a page that had run no script, and the tab that it reopened counted as `back_forward` and dropped the token.

The offline case is still open. In a trial, nothing that a `pageswap` listener wrote was there after Chromium's error page, and the next load counted as `navigate`.
A second trial logged every event. A reload that fails and a tab that closes both give `beforeunload`, `pagehide` and `visibilitychange`, and neither gives `pageswap`. So a page cannot leave the token for the one and not the other.

## Not chosen

- Leaving the token at every `pagehide`, for any next load, would be simpler and should mend the offline case. But closing the browser looks the same, so S87 would be back.
- A service worker could answer a failed reload with a page of its own, which would make it a reload that was cut short. That is the one fix seen that keeps S87. It was not built: it needs a policy of trusted types, which the console forbids, and stays in the browser.
- A shared worker with `extendedLifetime` could hold the pad in memory. In a trial on Chromium 156 one outlived the error page, and the next load could be told from a new tab's by its `navigation.activation`, which is `replace`. But Chromium is documented to end such a worker after 30 s, which mends only a short outage. Under the tests' driver it lasted 130 s, so a test would pass where a user fails. A plain shared worker was gone after 0.5 s. The same trial saw no `navigate`, `navigateerror` or `dispose` event that tells a failed reload from a closing.
- A pad in a cookie would expire by itself, but a provider's token can be longer than a cookie.

## Cost

If the browser exits between two pages with no sign-out, both halves stay in its profile, as the token itself did before. If the reopened tab's load is cut short too, a reload within the five minutes signs in.

## Tests

`sign-in.test.js`, "a reload after one that was cut short keeps the token", failed before the fix. "only a reload, and only soon, takes the token of one that was cut short" holds its limits.
`testing/checks/console_second_reload.py` has the offline case, and is expected to fail.
