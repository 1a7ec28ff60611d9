# W366: a map with the keys 7 and 7L lost one

## Found by

A model that tested Datalog, as a lead.

## How it showed

`get` gave either value, with no error.

## Cause

The keys became one before the check for two spellings saw them.

## Fix

The copy of a map must have as many keys as the map.

## Cost

None was seen.

## Tests

`GivenValuesTest.aMapWithOneKeyInTwoSpellingsIsRefused`.
