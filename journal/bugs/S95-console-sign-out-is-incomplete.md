# A sign-out missed a tab that was loading, and left the record on screen

## Found by

A model that tested the clients.

## How it showed

- A tab that was waiting for its scripts during "Sign out" came up signed in, and gave the token back to the others.
- With the peer paused, a claim was still on screen 40 s after "Sign out".

## Cause

Only a running page heard of a sign-out. It then reloaded, and a browser shows the old page until the new one comes.

## Fix

A sign-out destroys the pad of every token that is between two pages: see [C319](C319-console-reload-loses-token.md). Each page clears its screen before it reloads.

## Cost

None was seen.

## Tests

`sign-in.test.js`, "a sign-out reaches a tab whose reload was cut short" and "a sign-out clears the screen though the peer is silent".
