# W229: two keys of a map became one

Found by a model that tried earlier fixes. Another found the second case.

## How it showed

A query that gave back `{1 :a "1" :b}` had the key `"1"` twice in JSON, so a client kept one value. And where such keys met a long, `get` gave the value of the last.

## Cause

`JsonWriter` wrote each key as its text, and `Typing` put each converted key over any earlier one.

## Fix

Both refuse the map as `invalid`. Two spellings of a key with one value are still read.

## Test

`JsonWriterTest.aMapIsRefusedUnlessEachKeyHasANameOfItsOwn`, and a case of `MeantAnswersTest`. Both failed before.

## Cost

The keys of each map in a reply are gone through once more, but for pulled entities.
