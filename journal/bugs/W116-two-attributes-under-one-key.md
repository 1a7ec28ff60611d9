# W116: a pull dropped one of two attributes with the same `:as`

## Found by

A model that tested the clients.

## How it showed

`[[:claim/number :as :x] [:claim/status :as :x]]` gave only the status, and nothing where there was none.

## Cause

Selections are merged by their keys, which was meant for one attribute that is named twice.

## Fix

Two attributes with one key are `invalid`. Datomic accepts them, so the table of differences says so.

## Cost

None.

## Tests

`PullTest.twoAttributesCannotShareAKey`, and a case of `DifferencesTest`.
