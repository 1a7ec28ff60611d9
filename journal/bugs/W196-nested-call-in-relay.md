# W196: a relay answered rules that its peer refuses

Found by two models, which tested queries and the read path.

## How it showed

Rules that were given as EDN data and had a call inside a call got a wrong answer from the relay. Streamed, the same request was `invalid`.

## Cause

The parser knows a nested call by its class, `EdnList`. `DataCodec` sent that as a plain list, which the relay took for a constant.

## Fix

`DataCodec` refuses an `EdnList`, so the peer runs such a query itself. The codec's other losses are those of classes, which showed only in [C219](C219-default-changes-class.md).

## What was tried or rejected

A tag of its own would shift the tags of repeated keywords, and a relay decodes a history's arguments before it compares engines.

## Test

`EitherPlaceTest.aCallInsideACallIsRefusedInRulesThatAreData`. Its first version passed without the fix: it also asked which columns hold entities, for which the peer parses the query itself.

## Cost

A query whose rules are EDN data runs in the peer. Rules that are given as text still run in the relay.
