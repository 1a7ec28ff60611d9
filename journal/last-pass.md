# A last pass over a query's types

## The problem

The [type checker](query-types.md) searches for conversions, and nothing verified its result. A value that does not fit is left as it is and matches nothing, so
each route that it missed was an empty answer (W184 to W190 and W192 to W195). `EveryRouteTest` was written first. It crosses 15 types and their spellings with 7 kinds of input,
18 routes and 54 calls. Its first run listed nearly 600 wrong outcomes, one for each route and input, of which a few dozen were the test's own mistakes.

## Options

| Option | Result |
| --- | --- |
| A case in the checker for each report | It is how the earlier bugs of this kind came about |
| Throw where two types meet in a row | The verdict depends on the plan and the data (W129) |
| Verify the query as it was written | It finds the caller's mistakes, and not a conversion that the checker forgot |
| Verify the rewritten query with its converted inputs | Chosen |

## The design

`LastPass` gives each variable a `Shape`: its stored and computed types, up to 32 of its inputs, and the slots and members of its collections. A rule's parameters
grow until nothing changes. `Meeting` then says whether the two sides of each join, comparison or membership can be of one type. The pass converts nothing, so it can never change a row.

It asks only that some value fits at each place. `Typing` asks that each input fits some place. Together they catch both `["4711", 4712]` and a number that suits one clause and not the next.

It runs for every call, since its verdict rests on the inputs. Keeping it with the typed query would need a key of the inputs' shapes, and a text's shape is the set of types that it spells.

## What a first version refused wrongly

| Query | Now |
| --- | --- |
| A rule with a body for each type | A caller's value has to suit only one body |
| `:all` for a year, which the query tests for | An input that equals another, or whose type is tested, is excused |
| A rule with `[(!= ?v "not known")]`, used for a text and for an amount | A constant has to suit only one use |
| A map with the key `"else"` beside years | Only some key has to fit |

`Checks.checkComparable` was to be deleted. It stays, since it refuses each single input, where the pass takes a list as a whole.

## Cost

Of `AnyRouteTest`'s 600 queries, 391 are refused for two types, where 341 were. That generator gives one value to attributes of any type on purpose.
The 28 shortest of the pass's refusals were read. In each, a value met a type that the plain pattern refuses it for.
