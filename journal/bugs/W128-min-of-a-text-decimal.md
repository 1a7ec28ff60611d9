# W128: `min` and `max` returned a given decimal as its text

## Found by

A model that tested the clients.

## How it showed

With the floor `"500"` and the cap `"10000"`, `[(max ?net ?floor) ?x] [(min ?x ?cap) ?pay]` paid 10000 for a computed `?net` of 50. Aggregates and `:order-by` took such results for texts too.

## Cause

A text that meets only a function's result has no type before the run. It was read as a decimal for one comparison, and returned as it was written. Two such texts in one call were compared as texts.

## Fix

`min`, `max` and a chain such as `(< ?a ?b ?net)` first give each given text the first other type that it takes beside one of their arguments.

Two given texts in a call of their own, such as `(<= ?from ?to)`, still compare as texts if neither meets an attribute. Give numbers there, or call `bigdec`.

## Tried and failed

The first fix tried only the first argument that is no text. A model that tested it found that `(max 0 ?net ?floor)` still returned the text.

Typing the text before the run was weighed and not built. Whether arithmetic gives a long, a decimal or a double is known only in each row.

## Cost

One short list for each such call. Not measured.

## Tests

`ComputedValuesTest.aGivenTextIsWhatItWasComparedAs`.
