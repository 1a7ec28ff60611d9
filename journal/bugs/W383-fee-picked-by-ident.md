# W383: a fee that claims pick by an ident counted once

## Found by

A model that tested the fixes of queries.

## How it showed

Three open claims at 5 and a paid one at 7 made 12. Beside a count the total was refused, and the advice gave 12. Release 0.7.0 gave 22 there.

## Cause

A unique attribute ended the search for what picks a value, and `:db/ident` is unique. A branch also took an entity that it only names for the owner of its constant.

## Fix

An ident leads on to the facts that refer to its entity, from inside a branch too. Behind any other unique value a given row still counts once, and the refusal gives both readings.

## Cost

None was measured.

## Tests

`TotalsTest`, which now follows each advised remedy and holds its result to the model.
