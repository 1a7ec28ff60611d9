# Comparing with Datomic

## The problem

Someone who knows Datomic should get the same answers. Tests written from the same reading of its
documentation as the code share the code's misreadings, so the reference has to be Datomic itself, as
a black box. Two things stand in the way: the systems number entities differently, and most random
queries have empty answers, on which any two engines agree.

## Choices

**Pairing ids.** Named tempids pair themselves. Every map without one carries a serial attribute, and
that pairs the rest. A transaction is tried speculatively on both first, and saved only if both accept,
so a deliberate difference in what is accepted does not end a seed.

**Non-empty answers.** Three options were considered, and only the last was built.

| Option | Why, reasoned |
| --- | --- |
| Track a witness row in the generator | Needs a second implementation of every function |
| Let Varve say which clauses keep the answer non-empty | A bug that loses rows would remove its own evidence |
| Let Datomic say | Costs a Datomic query for each clause |

Comparing only the finished query cost about 50 ms of CPU each (8,000 in 426 s), much of it the JVM
optimising classes that Datomic compiles for one query. Comparing every stage, and running with the
first-tier compiler only, brought it to 14 ms (11,607 in 164 s), on a shared machine. The price is that
the queries are not independent: those grown from one start share their first clauses. The count is of
distinct questions within a seed.

**The past across a change of schema.** Datomic's as-of applies today's schema, which Varve must not.
So for a t before the last change the reference is the value that Datomic had at t, kept from then. That
tests the promise itself. For a later t it is Datomic's own as-of.

**Differences.** One that can be recognised narrowly, by a refusal's message or by a rewrite of both
answers, is generated and counted. One whose excuse would also cover a wrong answer is not generated.
All are pinned on both systems, and a test holds the manual's table to those cases.

## Why each difference was kept

The [manual](../docs/reference/datomic.md#differences) says what each system answers.

| Case | Reason |
| --- | --- |
| Schema in the past. An old ident. `db/noHistory`, excision | A past answer never changes |
| `db/txInstant` in a transaction | A date that has been read must not gain transactions |
| `db/fn`, and other functions in queries | No request can bring code |
| `rand`, `sample` | An answer never changes |
| `q`, `tx-ids`, `tx-data` | Not built |
| `fulltext` | A score would change as notes are added |
| Sums of doubles | The same sum from any plan |
| `avg` of decimals | Money stays exact |
| `median` of an even number of values | It is the median |
| `?x .` and `[?x ?y]` with several rows | The same answer on every peer |
| Equal numbers of two types | Which one survives would depend on the plan |
| Decimals that differ in scale | They are the same amount |
| Byte strings | They are values |
| Order of keywords, UUIDs and text | One order, which any language can reproduce |
| An argument of the wrong type | JSON has few types, and a mistake must not look like an empty answer |
| Comparing values of two types | It is nearly always a mistake |
| Joining attributes of two types | A mistake must not look like an empty answer |
| An entity where a number belongs. A stored or computed name where an entity belongs | An entity is a [type of its own](../docs/guide/queries.md#types) |
| A number beside a variable attribute | 137 days are not entity 137 |
| A total without the entity of its values | The total would be too small |
| A transaction compared with a t | The id would keep every row, or none |
| Any other entity ordered against a number | It may be a transaction, and the number a t |
| Two names for one entity, in an aggregate | A claim must not be summed twice |
| A lookup ref that finds nothing, in a query | One query works on any date |
| A lookup ref in a since or history view | It names one entity in every view, and hides no other's past |
| `contains?` on a vector | JSON has no sets |
| `str` of an instant | The same answer on every peer |
| More queries are accepted | They have a meaning |
| Two blanks, one of them in a binding | A blank binds nothing |
| `false` beside a repeated variable. `=` as a predicate | The query says so |
| A lookup ref in two places of a pattern. A constant in a rule call on another source. A big integer written in a query | It is the same entity |
| Pull with no `:limit` | Nothing is cut short silently |
| Pull of an entity with nothing selected. Pull of an entity with no facts | Null means that there is no such entity |
| Pull with a recursion | A name is only a name |
| Pull of a component that contains itself | It has an answer |
| Pull options | Each says what was asked |
| Retracting an entity by a lookup ref that finds nothing | A mistyped key must not look like a deletion. To send one again safely, give the transaction a key |
| Retracting an entity that a tuple refers to | No fact should name an entity that is gone |
| An id that was never given out | A mistyped id would create an entity |
| A unique composite that older entities lack | An older cheque could be paid twice |
| A renamed source of a composite | A slot holds one value |
| Identity values that name two entities | The order of a map's keys must not choose the entity |
| An upsert through a tempid or a repeated value | An identity names its holder however it is written |
| Two calls or swaps that agree on a single value | Two payments of 600 from a reserve of 1,000 would both be made, and leave 400 |
| Retracting a value that is not held | It changes nothing when it is alone |
| An idle retraction of a composite's source | It adds no fact anywhere else |
| More transactions are accepted | Each has one meaning |

## What it found in Varve

- A pull recursion went once too often round a cycle. The rule had been learnt from Datomic by naming
  the start with a lookup ref, and Datomic counts the start as visited only if it is an id. Two more
  guesses at the rule for nested recursions were wrong. The one that held: an entity stops a recursion
  if a recursive step has left it higher up.
- Where a recursion ends, Datomic gives the next ids if the pattern selects `db/id`. Varve left them out.
- `[* {:claim/_notes [*]}]` cut a component down to its id, taking it for a cycle.
- Type hints and `#"…"`, which real queries carry, did not parse.
- A speculation accepted `db/txInstant` on a live database, which the transactor refuses.
- One query of eleven clauses took more than 5 s on a tiny database (seed 139), apparently by joining
  three `db/ident` patterns before the clauses that bind them. The seed passes since the planner was revised.

## The long run

`bin/compare-datomic 100000 1 32` at b3b46fc took 6 minutes and 35 minutes of CPU on a shared machine.
It compared 117,916 queries (94.2% non-empty), 14,039 transactions (69.5% saved), 11,211 pulls, as many
entities, and 13,028 each of datom scans and index ranges. No shuffled order changed an answer. It ended
with 15 mismatches. Each kind was then cut down to a few facts. None was a bug in Varve.

| Seeds | Smallest case | Outcome |
| --- | --- | --- |
| 28, 88 | `datomic.api` was not yet loaded; an enumeration's id was not translated | Faults of the test |
| 52, and 46 twice | A pulled list of tuples that hold refs follows the order of ids | Compared as a bag. Slots keep their order |
| 6, 34, 51 | `[(= ?v 2)]` after an `or` or a rule that gives the entity 1 and 2 | Datomic has no row, yet has it for `(not [(!= ?v 2)])` |
| 31 twice | Set `:n` to 1, then 5. `[?e :name "a"] [?e :n ?v] [(= ?v 5)]` | The same. Going from 1 to 0, it finds the row |
| 37 | An identity ref whose value is a tempid that itself upserts | Varve upserts both. So does Datomic, given a lookup ref |
| 57 | `["y" "x" "y"]` for a many-valued identity, where `"x"` is held | Varve upserts. So does Datomic for `["y" "x"]` and `["y" "y" "x"]` |
| 53, 70 | Two identity values name two entities, and one is being retracted (as in 53) | Varve's refusal stands. Datomic accepts or refuses by the order of the map's keys |
| 92 | Two retractions of one single-valued attribute, one of a value that is not held | Varve's acceptance stands. `db/retractEntity` only supplied the other one |

Reading had misled twice. Seed 31 was blamed on its tuple, but a long does the same: what matters is a
smaller value in the entity's past. Seed 57 was taken to mean that Datomic does not upsert through a
many-valued identity, and it does.

**Excusing them.** Excusing by a message, or by "Datomic has fewer rows", would also pass a wrong answer.
Keeping the generator away would lose common shapes. So Datomic is asked again, and the generator is
unchanged. A query has each `=` written as a double negation, which keeps Datomic's own equality and adds
no variable. A transaction has its upserts named outright, from Datomic's data alone, or its idle
retractions left out. Datomic saves that form, Varve saves the original, and the facts must be equal. A
refusal for two identities is excused only if Datomic's data shows the two holders. This replaced an older
excuse for shared identities, which did not look at the result.

Seeds 1 to 100 then had no mismatch, and the new rules fired ten times: on 5 queries, 2 upserts, 1 idle
retraction and 2 pairs of identities, as the table predicts. [The manual](../docs/reference/datomic.md) has the counts.

**Fresh seeds.** The rules were fitted to those seeds, so 101 to 200 were run at f501bc5: 119,969 queries
with no mismatch, and 14,157 transactions with three. In seed 101 two tempids share an identity value, which
the older excuse was for. In seed 150, twice, one tuple stands outside a list for a many-valued attribute.
Varve accepts both and Datomic refuses. Both are now pinned and restated, and those two seeds pass; the
other 98 were not run again. More seeds will probably find more rare transactions of this sort.

**One tuple outside a list** was then tried in 22 shapes: strings, longs, keywords, nils, idents, lookup refs and mixed
types. Datomic refused every bare tuple. Wherever it accepts, Varve stores the same.
A bare tuple made only of lookup refs is a list of tuples to both, and both refused the one tried. Varve goes on accepting the rest.

## What it found in Datomic

Each of these first looked like a bug in Varve, and was cut down until Datomic contradicted itself or
the data. It joins a blank in a binding with other blanks. It loses a constant `false` when a clause
repeats a variable. `[(= ?v 2)]` finds nothing if a bound entity has or had a smaller value. A rule
call with a constant ignores its source. `median` of 1.0 and 2.25 is 1.0. A big integer literal can miss.

## What is not covered

Byte strings, decimals of mixed scale and the values that the two sort differently have only their pinned
cases. Instants of transactions are not compared, so neither is as-of by date. A `:limit` on refs is never
reached, since the order of ids differs. Transaction functions, entity specs and attribute predicates are
code, which the two take in different forms. Databases have about a thousand facts: they span several runs
and novelty, but no cold reads over a network.

Five of the older excuses for transactions, and one for `:xform`, go by a refusal's message alone. The
transaction is then saved in neither system, so only its pinned case checks what Varve makes of it.

The golden file replays its transactions, so it catches a change of meaning. It does not read bytes that
an earlier version wrote. Its answers came from Varve, and were read one by one by a model.
