# An entity is a type of its own

## The problem

In 0.6.0 a row held an entity as a `Long`. So an entity equalled its id, and by a conversion its ident, though the two never equalled each other. Every way to tell them apart after the fact was a patch:
marks hidden in symbols, flows of names, holdings, forks and a last pass. [That design](query-types.md) grew to 7,819 lines, and 72 bug files name it. W277 and W299 had each survived several fixes.

The fault was the equality, which was not transitive. No option that kept it was built.

## The design

- **Rows hold `Entity(id)`.** It is 24 bytes, as the `Long` was. `Entity.held` and `Entity.stored` convert at the datom, tuple slots included, and `Entity.shown` at the answer. A name that finds nothing gets a negative id of its own, so two such names differ.
- **`Inference` finds each variable's type,** as a set of shapes: what all its clauses can give, and for a rule what any body gives. An input is a wildcard there. A recursion starts from no answers and grows.
- **Each clause is then held against those types** (`TypeChecker`, `Calls`, `Meetings`). That refuses what can never meet, and leaves a *want* on every input that it reaches.
- **`Reader` converts each input once a run,** to the one value that all its wants accept. No conversion is left in a row, except that a computed number takes the type of the stored one that it matches.
- **The typed query is kept** with the questions that typing asked of the schema and the arguments (`Assumptions`), and serves any run that gives the same answers.

`Totals` is W306's rule. It reads the text, and uses no types.

## Options

| Choice | Taken | The other way |
| --- | --- | --- |
| How types flow | Sets of shapes, narrowed by each clause | Union-find, weighed on paper. It is shorter, but cannot narrow: `[?c ?a ?v] [?v :db/ident] [(= ?v :stage/new)]` would be refused, and a default could not be told from an argument |
| Rules | Typed for each use | One type for each parameter refuses `(has ?c :claim/days 7) (has ?c :claim/stage :stage/new)` |
| Layered rules | A rule that hands out no input is shared by its parameters' types | The first version copied every use. `QueryCallTest`'s 40 layers ran out of memory |
| Numbers of two types | Converted where they are given or made | Equality by value everywhere, on paper. A stored 7 would join a stored 7.00, and the plan would pick the type that shows |
| A keyword beside a variable's entities | Refused only if it is an ident | Refusing every keyword made 879 of 1,870 new refusals among the old tests' queries |
| A function of a default that does not fit | Refused | Passing over it would drop the row from a total, unseen |
| A dead branch | No rows, unless it sets an entity against a keyword, a number or a tuple | Allowing those too would silently lose rows that 0.6.0 found |
| A name in a plain column | Shown as written, from one more slot | Ids alone would break every lookup of a batch by its lookup refs |

## Size: a miss

The aim was a checker of 1,500 lines, 2,500 in all, and 6,000 fewer in the main source. The package has about 4,200 lines, and the module's main source is about 4,570 shorter.

| Part | Lines |
| --- | --- |
| Inference, checks and rewriting | 2,620 |
| Binding arguments and converting inputs | 1,310 |
| Totals, and the parsed program | 280 |

The first draft had 3,780. The estimate left out what has to go on working: inputs that reach their clause through tuples, maps and functions, inputs that meet only other inputs, the `:all` filter, defaults and computed numbers.
By reading, those take about 1,300 lines. Reaching 2,500 means refusing some of them, which the manual promises. Moving files to another package would have met the figure and saved nothing.

## Speed

Processor time of the one thread, on 40,000 claims in memory, with only the query module's classes swapped. Other work loaded the machine heavily, so small differences mean nothing.

| Query | 0.6.0 | Now | How |
| --- | --- | --- | --- |
| A worklist of 20 rows | 52, 91, 49 µs | 44, 44, 40 µs | Medians of three processes, each alternating the two |
| A total by adjuster | 64, 79, 79 ms | 71, 80, 80 ms | The same. It is 1 to 11% slower |
| One value by a unique key | 4.7, 4.9, 6.2 µs | 3.1, 3.1, 4.9 µs | The best slice of each of three processes |
| 1,000 lookup refs | 2.8, 3.1, 3.7 ms | 1.9, 1.2, 1.5 ms | The same |
| A text that is new each time | 246, 338, 408 µs | 164, 457, 107 µs | The same |
| W277's slow shape, with `entid` | 262, 315, 446 ms | 178, 196, 187 ms | The same: 30 idents against an `or` of a long and a ref |
| That shape with bare idents | 17.6 s | `invalid` | One run |

The first version took 171 µs for the worklist against 77, in one noisy run, since every input went through the general reader. An input with one want now takes a short path.
A ref's value costs one allocation that the datom's own `Long` did not, which may be the total's loss. That was not profiled.

## How it was checked

The manual was rewritten first. A model that did not read the code wrote `ReferenceTest` from it, replayed the 15,476 queries of 0.6.0's tests on both engines, and ran the comparison with Datomic. It reported 46 points.
Its first 1,800 random queries found no wrong rows. The wrong answers came from the replay, from Datomic and from cases written by rule:

- An argument that `date` took stayed a text, and was ordered as one.
- A text that was also tested against `:all` became a keyword, and its filter found nothing.
- A branch's `ground` missed an entity that had been renamed since the basis.
- `(max ?days 500.00M)` made a long, and a division then dropped the fraction.
- Two inputs that shared a variable took different types of number.
- A default that named an entity hid that the stored keywords beside it named none.
- A test of types emptied a variable's type, and so switched off the checks of it.

Most are one mistake: an input is a wildcard, so it meets everything, and the check that should have refused saw a match. Any new function or shape should be tried with a default beside it.

`AnyRouteTest`, `StoredNamesTest` and `TransactionOrIdTest` modelled the old equality, and went. So did about 220 cases of six other tests, which pinned answers that are now refusals or listed changes. `TypeRulesTest` has the new rules case by case.

## Older checks that are void

Of 52 checks of queries that were run, 48 hold. The other four rest on what was removed:

| Check | Why |
| --- | --- |
| `built_name_in_tuple` | A built name needs `entid` |
| `keyword_and_entity` | One input in two types has to be passed twice |
| `decimal_spelling`, one of four cases | Its total has no `:with` |
| `later_of_day_and_date`, one case and its control | The same |

## Known limits

- An `or` of two attributes of one entity still gives one row for equal values ([W306](bugs/W306-equal-amounts-summed-once.md)).
- Tuples nested beyond about 256 shapes, and inputs nested more than 8 deep, have no type. An input that meets one stays as it was written.
- `entid`, `keyword`, `bigdec` and the functions of dates read a stored text, so a malformed one fails by its row. That is a failure of a value, and not of a type.
