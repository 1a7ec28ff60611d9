# W189: after a rename, rules lost rows in the past

Found by a model that tested queries.

## How it showed

A rule that listed stages or attributes by their new names found too few rows as of a moment before the rename.

## Cause

Whatever a rule grounded counted as a default, which need not name anything. So only the names of the basis counted for it.

## Fix

A rule's constant is a default only if another body of that rule finds the same parameter in the data, and its own body does more than ground it. Any other that meets only stored types has to fit one (`TypeGraph.hasToFit`). An unknown name is then `invalid`, so a later name can count without changing a past answer. It is replaced, where it comes in, by the name that its entity had at the basis (`Typing.asOfBasis`).

## What was tried or rejected

Holding every grounded keyword against today's names would refuse the usual `(and (not [?c :claim/adjuster]) [(ground :none) ?a])`.

## Test

`MeantAnswersTest`, by eight plans, and `EveryRouteTest`.

## Cost

A rule that lists an ident which does not exist is `invalid`. In a default and beside a variable attribute, only the names of the basis count, as before.
