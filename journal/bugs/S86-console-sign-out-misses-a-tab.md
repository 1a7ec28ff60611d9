# A tab that was elsewhere missed a sign-out

## Found by

A model that tested the clients.

## How it showed

After "Sign out", Back in another tab signed the last person in again.

## Cause

Each tab kept the token in `sessionStorage`, and only a running page hears of a sign-out.

## Fix

The token lives in a page's memory, and goes when the page is left. Storage only carries it to a page that had already started to load, as in a reload or a return from the provider.

## Not chosen

A mark of the sign-out in `localStorage` would not have mended S87. Memory alone would lose the token at each reload.

## Cost

Whoever takes their only console tab to another site signs in again on their return. A tab that is between two pages of a reload during the sign-out could still miss it, until [S95](S95-console-sign-out-is-incomplete.md).

## Tests

`sign-in.test.js`, "a tab that was elsewhere during a sign-out comes back signed out".
