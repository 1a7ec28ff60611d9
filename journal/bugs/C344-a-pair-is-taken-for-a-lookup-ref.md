# C344: beside a variable attribute, a given pair was taken for a lookup ref

**Found by** two models that tested the fix of [W277](W277-name-still-equals-a-long.md).

**How it shows.** `[?c _ ?v]` with a test of `?v` against `["a" 20]` is `invalid` once a row has a long or a ref, though a tuple attribute has that value. 0.5.0 does that for `=` and `contains?`, and for a key of `get` in some queries. W277's fix spread it to others with `get`.

**Cause.** Only the row shows whether the pair is a tuple or a lookup ref, and no attribute is named `"a"`.

**A failed attempt.** Any pair that did not resolve stayed a tuple. A misspelt lookup ref then matched nothing, and inside a `not` gave rows that it should have left out. That was worse, and was in no release.
A pair that starts with a text or a keyword is now refused again. Any other stays a tuple.

**Tests.** `StoredNamesTest.thoughATupleMayStartWithAText` is expected to fail. `butOneThatStartsWithANameMustBe` has the misspelt lookup refs, which the attempt answered.

## How it ended

All of the above describes 0.6.0 and its tests. [An entity is now a type of its own](../entity-type.md). The pair is read once, before the run. It is a lookup ref if it starts with a keyword, or with a text that has a slash or a colon, and otherwise a tuple. So a misspelt lookup ref is still refused, and `["a" 20]` is found. A tuple that starts with a keyword needs its attribute, or has to be built with `tuple` from `keyword` and the like.

`TypeRulesTest` has the cases, under "mixed variables".
