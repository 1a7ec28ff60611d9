# `db/retractEntity` was always `overloaded` while a client added components

## Found by

A model that tried to break the fix of C203.

## How it showed

Beside a large attribute of tuples with refs, a claim that kept gaining notes could not be retracted.

## Cause

That fix sent a retraction back whenever its search of the tuples lacked one of its entities. Each new component spoilt the search.

## Fix

It is sent back only if it has not searched at all. Otherwise it searches again in its turn, as it did before.

## Cost

Other writes wait for that search.

## Tests

`EffortTest.aRetractionThatHasNotSearchedTheTuplesIsSentBackToo`.
