# The console's token outlived the browser

## Found by

A model that tested the clients.

## How it showed

Chromium was quit and reopened its tabs, and a new tab read a note with no sign-in.

## Cause

Browsers save `sessionStorage` with a tab.

## Fix

That of [S86](S86-console-sign-out-misses-a-tab.md).

## Cost

A browser without `pageswap` does not tell a reload from a closing, so there the token is written as the tab closes, under [a pad](C319-console-reload-loses-token.md) that a sign-out destroys. If such a browser calls a reopened tab a reload, that takes it within five minutes. Only Chromium was tried.

## Tests

`sign-in.test.js`, "a token outlasts a reload, and is not in what a browser keeps to reopen a tab".
