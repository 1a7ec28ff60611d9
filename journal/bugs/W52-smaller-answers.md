# W52: smaller wrong answers, and two recipes that did not work
Status: open

## Found by

Models that tested the meaning of transactions and queries, and the clients.

## How it showed

Each was seen once. `get-else` and `missing?` gave a row for a lookup ref that finds nothing. `get` missed a keyword key of a JSON map. The median of
1 and 2 was 1, and `Math/floor` of 0.99999999999999999999 was 1.0. `:cause/101` could not be written in a query. The recipes for order and for
effective dates, `db/unchangedSince` on an upsert and a speculation on the past each went wrong.

## Cause

They have no cause in common.

## Fix

Those of queries are mended with W4, W21, W30 and W48, and those of transactions and the recipes in the writer's own commits. Left: a record that
holds itself has only its id where a cycle ends, so its other components are null. A `float` in EDN passes through a double, which rounds a very few
twice. A CSV row of one nil is a blank line. In Java, `datoms` takes a null value for any.

## Cost

None.

## Tests

`TypingTest`, `ExtremeNumbersTest`, `EdnTest`, `PipelineTest.thatOrderHoldsWhenTheEarlierRequestIsSentAgain`, `EffectiveDatesTest` and `BadInputTest`.
