# Back signed a lone console tab out

## Found by

Two models that tested the clients.

## How it showed

Open a claim, then the console's bare address, and press Back. The page said "Sign in".

## Cause

The fix of [S90](S90-console-token-left-on-disk.md) leaves the token only if the next page is the console. `Referrer-Policy: no-referrer` hides the address of an earlier page. A page from the browser's back-forward cache also never looked for the token.

## Fix

The policy is `same-origin`, which still tells no other site anything. A page from that cache takes the token too.

## Cost

The peer gets a `Referer` with the console's own calls. It has no fragment.

## Tests

`sign-in.test.js`, "Back and Forward between two loads of the console keep a lone tab signed in", with and without the cache. It failed before the fix.
