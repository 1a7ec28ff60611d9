# The console's token stayed on disk after a sign-out

## Found by

A model that tested the clients.

## How it showed

One tab went to the peer's `/health`, another signed out, and Chromium exited. Its profile held the token in clear.

## Cause

`token.js` left the token in `sessionStorage` for any next page of the origin, and only the console removes it.

## Fix

It is left only if the next page's path is the console's. In the first case, no file of the profile holds it now, in 2 of 2 runs.

## Cost

It caused [C320](C320-console-back-signs-out.md). The token also stayed in storage if the console's next load never ran its scripts, until [C319](C319-console-reload-loses-token.md)'s fix masked it.

## Tests

`sign-in.test.js`, "a tab that goes to another page of the peer leaves no token in storage", which failed before the fix.
