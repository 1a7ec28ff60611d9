# Query types

## The problem

JSON has few types, so a query must read its inputs in the types that they meet. Release 8a3900f3 did part of that during the run: a row could hold a `Given`,
which each clause read in its own type. Of 342 bugs, 29 came from this (model-labelled). Twenty-five were wrong answers, and eleven came from earlier fixes.
W132, W137 to W140 and C141 were still open. Most showed as an empty answer.

## Options

| Option | Result |
| --- | --- |
| Patch each route by which a value travels | Tried in W93, W129 and W132. Each patch left other routes open |
| Convert or refuse in the row | The answer depends on which clause runs first (W129) |
| Type the query before it runs | Chosen |

## The design

`TypeGraph` finds which types each value meets, from the clauses and the schema alone. `TypeChecker` then rewrites the query, so that rows hold only plain values.
A clause that needs a variable in another type gets a fresh one. That is filled with a converted copy of the input, or by a clause that converts.
No variable is shared between two types, so the plan cannot change the answer. A rule is rewritten once for each way in which it is used.

Where the meaning is clear, the query is answered: a name finds its entity, a computed number finds its equal, and a transaction is compared with a t. Types that can never meet
are `invalid`. The typed query is kept, and serves later runs until an attribute or argument that it rests on differs (`Assumptions`).

## A wrong guess

The redesign was expected to delete about 1,900 lines. The main source did not shrink: at the comparison below it had lost 2,936 lines and gained 3,454.
`Given` and its helpers went, but inputs must still be followed through rules, functions and tuples if queries are to keep their answers.

## Against the last release

A model that had not written the code ran both builds on the same data, over HTTP, with arguments in JSON and in EDN. The 32 queries of the manual,
the examples, the console, the benchmarks (but for their runaways) and the promise tests kept their answers. It then generated queries from about 135 shapes and 17 kinds of value:

| Requests | One shape | Two shapes joined |
| --- | --- | --- |
| Same answer | 13,602 | 5,742 |
| Refused by both | 1,259 | 970 |
| Newly `invalid` | 139 | 158 |
| Newly answered | 126 | 215 |
| Different | 650 | 340 |

The shapes aim at the bugs, so these are no shares of real traffic. Samples of each differing shape were read. The new refusals joined or compared types that cannot meet.
The different answers were those of the bugs, except for the first below. The others below came from queries written singly.

| Fault of the first version | Showed as |
| --- | --- |
| A computed number took the type of an attribute in a `not` or an `or` | `[(* ?reserve 2) ?v] (not [?c :claim/days ?v]) [(/ ?v 4) ?w]` gave 3 for 3.5 |
| A given entity id beside `:db/txInstant` was read as a t | `(not [?e :db/txInstant])` dropped entity 4 |
| Two built names of one entity, or a t and its transaction, stayed two values | A reserve was summed twice |
| `pull` took a t as an entity id | `{:db/id 4}` for transaction 4 |

So a `not` or an `or` no longer changes a computed number's type, and a built lookup ref counts as its entity. A t in a data pattern is `invalid`, with `t->tx` as the remedy,
since there it could as well be an entity id. Only a comparison reads a number as a t.

The fix for built names at first showed the id for a lookup ref that was only given to `entid` or `pull`. The same comparison caught that. With it mended, the one-shape requests gave
13,759 same, 1,296 refused by both, 139 newly `invalid`, 89 newly answered and 493 different, all in shapes of the bugs. `bin/compare-datomic`, run just before that last change, had no mismatch in 2,381 queries.

One sound query is now refused: `(not [?e :db/txInstant])`, where `?e` is an argument that is the id of an ordinary entity. It is taken for a t given by mistake.
