# C296: some queries on entities and numbers were refused by their data

It is what is left of W192 and W253. The model that fixed those first wrote it into the manual.

## How it shows

`[?c :claim/bookedIn ?e] [(!= ?e 4)]` is answered until a row has transaction 4, and is `invalid` from then on. The plan plays no part, and the message names the remedy.
The same goes for arithmetic on an entity, and for an order of tuples, of a result of such arithmetic, or of a variable attribute's values.

## Cause

The number may be an id or a t, and only a row with a transaction makes that matter.

## What was fixed

| Query | Now |
| --- | --- |
| A rule that compares a transaction with a t in one use, and entities in another | Answered. Each use has its own copy (`SharedRules`) |
| An entity ordered against a stored number | Answered. A transaction counts as its t |
| An entity ordered against what is a ref in some rows and a given or computed number in others | `invalid` from the text |

## What was rejected for the rest

These were weighed on paper.

| Rule | Fault |
| --- | --- |
| Refuse from the text | It refuses every `[(= ?c ?id)]`, `(mod ?c 8)` and `[?e ?a ?v] [(> ?v 1000)]` |
| The number is an id | A caller who means a t silently gets every row or none, which is W192 |
| A transaction is its t | `[(!= ?e ?claim)]` loses the transaction whose t is that claim's id, which is W224 |

## Test

`TransactionOrIdTest`. Ten of its new cases failed before the fixes. `aTestForEqualityIsRefusedOrAnsweredWhateverTheData` is expected to fail.

## Cost

A query that shares such a rule draws its graph of types twice when it is typed.

## How it ended

All of the above describes 0.6.0 and its tests. [An entity is now a type of its own](../entity-type.md). A number that is equated with an entity is its id, unless the text shows a transaction. Arithmetic on an entity is `invalid` from the text.

`TypeRulesTest` asks each refused case of a database with no claims too.
