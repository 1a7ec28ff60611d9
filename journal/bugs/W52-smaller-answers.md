# W52: smaller wrong answers, and two recipes that did not work

## Found by

Models that tested the meaning of transactions and queries, and the clients.

## How it showed

Each was seen once, or found by reading. `get-else` and `missing?` gave a row for a lookup ref that finds nothing. `get` missed a keyword key of a
JSON map. The median of 1 and 2 was 1, and `Math/floor` of 0.99999999999999999999 was 1.0. `:cause/101` could not be written in a query. A record had
nulls where a cycle ends. `datoms` took null for any value, and `atLeast` forgot a greater number. A `float` in EDN was rounded twice, and the
`bigint` 1e1024 could not be sent back. The recipes for order and for effective dates, `db/unchangedSince` on an upsert and a speculation on the past
each went wrong.

## Cause

They have no cause in common.

## Fix

Those of queries are mended with W4, W21, W30 and W48, and those of transactions and the recipes in commits of their own. A cycle in a record that
holds itself is refused, and so is a null component. `atLeast` keeps the greater number. A float is rounded from its digits, and an integer's trailing
zeros count as its exponent does. A speculation's cursor and bookmark named the real transaction t + 1: the cursor is now marked, and only a speculation takes it,
and the bookmark is refused. A CSV row of one nil is `""`, not a blank line (`CsvTest`).

## Cost

A program that read cyclic refs into a record has to read that ref as an id.

## Tests

`TypingTest`, `ExtremeNumbersTest`, `EdnTest`, `CoercionTest`, `RecordsTest`, `EmptyAnswersTest`,
`PipelineTest.thatOrderHoldsWhenTheEarlierRequestIsSentAgain`, `EffectiveDatesTest` and `BadInputTest`.
