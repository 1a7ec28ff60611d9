# The entity type, held against its manual, 0.6.0 and Datomic

The type checker was written anew, with an entity as a [type of its own](entity-type.md). Two things had to be shown: that the engine does what the manual
says, and that each changed answer and each new refusal is of a kind that the changelog lists. A model that had not read the new code did this, from the manual and through the public API.

## The reference

The older tests of typing each modelled a part of the old rules, and went with them. `ReferenceTest` replaces them.

- **A second checker was not built.** It would infer the same types as the first, be as long, and share its misreadings. The generator knows what it means, so it needs no inference.
  It writes each input twice: as the value that is meant, and in any spelling by any route. A Datalog of nested loops, which converts nothing, runs the first form and the engine the second.
- **Each sound query brings its mistakes.** A gap in it has a wrong filling, such as a keyword where an entity belongs. That must be `invalid` on an empty database, with the manual's remedy in the
  message. The sound query is the one with the remedy applied, so every remedy is also seen to run.
- **Careless queries** use any variable anywhere. If the engine accepts one that has no inputs, it must give the reference's rows.
- **A number remembers its entities.** The reference's sum counts each entity's amount whatever `:with` says, so no total that the engine accepts can lose one.
- **Every query** must give the same answer with its clauses shuffled and a random plan, and the same verdict with no rows. Seven ways to write equality must be transitive.

| Run | Queries | Mistakes | Findings |
| --- | --- | --- | --- |
| 0.6.0, 4 seeds | 1,800 | | 145 other answers or refusals, 147 verdicts that rows decide, 645 mistakes answered or refused with no such remedy |
| The new checker, 150 seeds | 67,500 | 70,309 | 2 in the engine, and 2 in the reference, which took an id past 2^53 for an entity |

The first row shows that the test can fail. The second was run on two late versions of the checker. Its two findings are the last two under [what was found](#what-was-found).

It does not draw histories, past bases, doubles, or most functions. The comparison with Datomic has those. It does not ask for a refusal where the manual lets a branch
give no rows, or where a mixed variable is compared twice.

Every function was also called with 28 kinds of operand, singly, in all pairs and in 400 triples. Of 145,440 calls, 131,970 were refused with no rows and none crashed. Rows decided 289, each by a
value and not a type: a stored text that is no date, an index out of range, or a stored 1.5 where a whole number belongs.

## Against 0.6.0

0.6.0's engine was wrapped so that it gave each query to the new one too, on the same database value. Its own tests of queries then ran, random ones included. They dwell on the cases that changed,
so these shares say nothing of an application's. The kinds are model-labelled, by patterns over the queries and messages, with samples of each read.

| Of 15,476 queries | Count |
| --- | --- |
| The same answer or refusal | 11,877 |
| Refused by both, in other words | 1,633 |
| **Now refused** | **1,430** |
| A whole number or an ident beside a mixed variable's entities | 588 |
| A stored or built value where an entity belongs | 360 |
| One input in two types | 179 |
| An input that fits two types | 138 |
| An input or a member that cannot meet its clause | 97 |
| Arithmetic on an entity, or an entity against a number | 45 |
| A computed number in two types | 11 |
| A default, or an input that a branch passes on, which cannot meet its clause | 9 |
| A total without its entity | 3 |
| **Another answer** | **491** |
| An entity no longer equals a keyword or a long in a mixed variable | 284 |
| A given tuple with a name in it comes back as written | 135 |
| A given number is shown in another type | 51 |
| A text beside a variable attribute finds only texts | 17 |
| A function sees the converted input, as in `(/ 100 8)` | 3 |
| A lookup ref that finds nothing is counted | 1 |
| **Now answered** | **45** |
| A branch or a default that cannot meet its clause is passed over, and the like | 33 |
| A number equated with an entity is its id | 12 |

The changelog lists each kind. The last one is the least safe: `[?c :claim/bookedIn ?e] [(= ?e 4)]` was refused, and now finds nothing if 4 was meant as a t.

The generator of the comparison with Datomic writes ordinary queries. Of 40,361 on both engines, with each also asked in a second order, 37,015 had the same outcome. 1,794 called `number?` or `integer?` on an entity,
and 104 had a total without its entity. 1,364 had the same rows in another order, since entities now sort first, and 84 therefore had another first row.

## Against Datomic

Seeds 1 to 100 gave 118,846 queries. 287 totals were refused. For 201 of them the message gave a `:with` of the query's own variables, and with it each ran and agreed with Datomic.

There were 21 mismatches in seven seeds, all of differences that the manual already listed: two names for one entity in an aggregate (5), tuples of two types (15), and a tuple outside
a list (1). The generator now avoids the first and the comparison names the others. Those seven seeds then passed, and the other 93 were not run again.
The refusals of a total and of tuples are excused by their message, so only `ReferenceTest` would see one that was needless.

## On real processes

260 cases that were written from the manual ran on a cluster with a relay, through Java, HTTP with JSON and EDN, streams and Python, and every fifth through the command. All ways agreed.
With a relay of 0.6.0 and peers of this release, and the reverse, the relay declined all 478 calls and each peer gave its own release's answers. `ManualQueriesTest` runs every query of the manual and the examples.

## What was found

The first version gave no wrong row in 1,800 random queries. The other methods found more than the reference did, and each found something that the rest missed.

| By | Finding | Since |
| --- | --- | --- |
| Written cases | Totals lost equal amounts of different entities through two branches or a built list, and of a many-valued attribute through a function | Refused |
| The reference | A test of types did not narrow a variable, so `number?` of an entity gave no rows. A default that fitted was still checked as an input. A wrong input passed in a recursion | Mended |
| 0.6.0's tests | A filter found nothing once its input was also tested for. `max` made 500.00 a long, and a later division gave 62 for 62.50 | Mended |
| 0.6.0's tests | For an amount in two patterns, the remedy named both entities, which multiplied the total | One is enough |
| 0.6.0's tests | Any keyword beside a variable attribute was refused, which was 879 of the first version's 1,870 new refusals | Only an ident is |
| Datomic | `[(vector ?e 1048576) [?v ...]]` gave one entity twice. A given tuple missed a built one with a computed slot | Mended |
| The reference | An order of a mixed variable compares tuples whose slots cannot meet, where it should pass over them | Mended (W310) |
| The reference | A variable with a default that does not fit, narrowed to a long and built into a ref's slot, gives no rows and is not refused | Mended, with a case in `TypeRulesTest`; the generator leaves it out |

One loss remains by design. `(sum ?r) :with ?c` over `(or [?c :claim/paid ?r] [?c :claim/reserve ?r])` counts two equal amounts of one claim once. The manual says so, and how to write it.
