# A change of the schema that outlasted `timeoutMs` never committed

## Found by

A model that tested the writer.

## How it showed

`db/unique` on 800,000 values got `unknown-outcome` 16 times, and was never saved.

## Cause

The first offer had no admin's token, and surveyed the attribute before it was `forbidden`. Its call had ended by then, so nobody made the second. Each resend surveyed again.

## Fix

The token comes with the [one offer](../one-offer.md), and the role is checked before any survey. A stored reply is given before planning, and an inquiry is never planned.

## Cost

A new call, `tx.send`. Transactors must be upgraded before peers, as always.

## Tests

`SlowWorkTest.anAdminsSlowChangeIsSavedThoughEveryCallTimesOut`.
