# A slow browser took a past moment for now

## Found by

A model that tested the clients.

## How it showed

A link to a past second showed today's value, and was rewritten to it.

## Cause

The browser's clock decided what was still to come.

## Fix

The `Date` of the peer's reply and the newest transaction's instant decide it.

## Cost

One more pull for a moment that is still to come.

## Tests

`truth.test.js`, "no wrong clock makes a past moment now".
