# C84: a giant entity was read whole to learn that it exists

## Found by

A model that read the read path.

## How it showed

A pull of an attribute that a giant entity lacks was `too-large`. `Database.entity` and `Entity.attributes` read it in the same way, and decoded every value of any other entity.

## Cause

They asked for all the entity's facts.

## Fix

`Db.attributesOf` looks at one attribute at a time, single values first, and `exists` stops at the first that holds.

## Cost

None measured.

## Tests

`GiantClaimTest.itIsNotReadWholeToLearnThatItExists`.
