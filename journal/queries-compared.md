# The fixed queries beside 0.5.0, Datomic and Java 21

## Method

The model that made the later fixes recorded the transactions and queries of the tests' generators, and replayed them through the Java API on an embedded database of each build.
Outcomes were compared as EDN text. Queries whose arguments EDN cannot hold were left out.

## Beside 0.5.0 (e433ccbf)

| Queries | `EveryRouteTest` | `AnySpellingTest`, `AnyOrderTest`, `AnyPlanTest` | `AnyRouteTest`, 2,500 rounds a seed |
| --- | --- | --- | --- |
| Same answer | 17,818 | 5,353 | 2,598 |
| Refused by both | 21,196 | 113 | 3,493 |
| Newly answered | 577 | 0 | 835 |
| Another answer | 446 | 0 | 3 |
| Newly refused | 25,684 | 0 | 520 |

The middle column was taken before the last edits for W239, C218 and W243, and the first before the last edit for C246.

In the first column, each changed answer was empty, and now has the plain pattern's row. Of the new refusals, 25,612 had been empty answers. The other 72 had taken the number 12 for the text `"12"` in a tuple.
They were not read one by one. The test requires the plain pattern to refuse the same value.

In the last column, the test's model agrees with every new or changed answer. One unchanged answer is wrong ([W239](bugs/W239-names-lost-in-rules.md)).
The model calls 519 of the new refusals mistakes, and a few of those were read. The other is of a sound query that 0.5.0 answered rightly. It and 419 that both refuse are what is left of [C246](bugs/C246-sound-queries-refused.md).

No generator orders an entity against a number. [W224](bugs/W224-paging-by-id-loses-transactions.md) refuses that on purpose, also where 0.5.0 was right.

## Beside Datomic

`bin/compare-datomic 8000 1 2` compared 9,517 queries and 1,135 transactions, and found no mismatch.

## Java 21 and 25, peer and relay

Four Java peers read one real cluster: on each JDK, one with the relay and one without. They asked the 25,539 queries of the first column that are answered, or are every seventh,
and gave the embedded build's outcomes, messages included. Those queries have indexed and plain attributes.

They also ran case and seven regular expressions over every code point from U+0020 to U+1FFFF, and agreed. Two patterns with names from Unicode 16 were answered only on Java 25 ([W246](bugs/W246-names-by-java-version.md)).

A relay still declines such queries from a peer on another Java. A peer may run on any later JDK, and only these two have been compared.

## After the second fix of W239

The model that made it recorded the generators again, and replayed them through the query module of each build.

| Queries | Beside 0.5.0 | Beside 6ee13088 |
| --- | --- | --- |
| Same answer | 6,088 | 6,337 |
| Refused by both | 886 | 1,032 |
| Newly answered | 345 | 96 |
| Another answer | 0 | 0 |
| Newly refused | 146 | 0 |

These are of `AnySpellingTest`, `AnyOrderTest`, `AnyPlanTest` and `AnyRouteTest`, with 500 rounds a seed and seed 1 twice. `EveryRouteTest` has the checksum that it had at 6ee13088.

The model read all 101 different new refusals. In each, some value meets a type that it can never have. In about a tenth that concerns only one branch, and 0.5.0 gave the rows of the others.

Another 2,500 queries joined variable attributes, rules and two sources, with aggregates and pages, each by four plans. At first 22 had another answer than at 6ee13088, which was a fault of the fix.
With that mended, they have the same. One is newly refused, for a long that meets a decimal, and 69 are newly answered.

`bin/compare-datomic 8000 1 3` found no mismatch. Java 21 was not tried again.

## After the fixes of W277 and W290

The model that made them recorded the same four generators at their usual rounds, with seed 1 of `AnyRouteTest` twice. It replayed them through the query module of each build, before and after its changes.

| Queries | Beside 0.5.0 | Beside 8d0ddb6d |
| --- | --- | --- |
| Same answer | 5,727 | 5,901 |
| Refused by both | 519 | 605 |
| Newly answered | 174 | 0 |
| Another answer | 0 | 0 |
| Newly refused | 86 | 0 |

It read all 86 refusals that are new since 0.5.0, of which 57 differ. In each, some value meets a type that it can never have. Most had been empty answers.
In the others the mistake is in one branch, one member of a list or a `not`, and 0.5.0 gave the remaining rows.

Datomic and Java 21 were not tried again.
