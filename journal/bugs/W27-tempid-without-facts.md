# W27: a retraction was acknowledged and not done

## Found by

A model that tested the meaning of transactions and queries.

## How it showed

`["db/retractEntity", "5242880"]` and a retraction of the value `"flag/fraud"` got 200 and did nothing. `db/unchangedSince` of an id in quotes let a stale write pass.

## Cause

Such a string is a tempid, and only the values of assertions were searched for tempids that make no entity.

## Fix

A named tempid must be the subject of an assertion, unless it is only the id of a map, whose lists may be empty. `db/retractEntity` of a new entity is refused, and so is `db/unchangedSince` of one that has no identity value, which covers a quoted id in both the guard and the write. If it has one, the guard looks at the history of that value, so it sees a deletion (a row of W52).

## Cost

Requests that did nothing in these ways are now `invalid`. Speed was not measured.

## Tests

Three tests in `BadInputTest`, from `aStringThatMakesNoEntityIsRefusedWhereverItStands` on. The check `tempid_without_facts`, whose last row is W28.
