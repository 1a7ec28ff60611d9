# Constraints and SQL's batches, tried from the manual

Declared constraints were new, and so were SQL's batched scans, groups, sorts and limits. Only their authors' tests had seen them.
A model that had not written them built two checks from the manual alone, and read the code only after they had run.

| Find | How |
| --- | --- |
| [W313](bugs/W313-a-constraint-dropped-in-other-words.md): retracting a constraint in other words dropped nothing | About 90 transactions that a model wrote one by one, on odd types, renames and composites |
| [W314](bugs/W314-rows-told-apart-after-conversion.md): `DISTINCT` beside a float lost rows | 65 queries written after reading the sorting code |

Both are fixed. The random checks found neither: they renamed nothing, dropped bounds without a value, and drew no sets. No leak was found.

## Constraints

`constraints_model.py` keeps a set of facts, and judges each transaction by looking at all of it. The product looks only at what changed, so the two share no method.
About nine entities share twelve attributes, so that rules meet. Half the transactions try to mend what they would break, since otherwise few declarations are accepted.

A refusal has no place in the log. With several writers it must be the model's verdict on some state between the last one known before the call and a `sync` read after it.

| Part | Transactions in the lane | Wrong |
| --- | --- | --- |
| One writer, each tried first by `with` | 400 | 0 |
| A dry run, and an import that ends in a breach | 120 | 0 |
| Six writers, with the transactor paused and then killed | About 1,600 | 0 |
| A clerk and an admin, with a hidden attribute, a hidden region and withheld values | 800 | 0 |
| The same after a restore | 200 | 0 |

Seed 2, with about 7,400 transactions, gave the model's verdicts too.

Two mistakes were then planted in the product, in one build. Each showed in its own part, and the parts that neither touches passed.

| Planted | Caught by |
| --- | --- |
| A declaration ignores what committed between its survey and its turn | The six writers: a state that breaks a rule |
| A needed value counts even if the sender cannot see it | The policy: 6 of 800 transactions, and 10 of 200 after the restore |

The model was wrong four times:

- It took a bound of 2^53 in a refusal for a hidden value, which equalled it. Everybody sees the schema.
- It took an id in another for a leak. It was the id that the refused transaction's new entity would have had. That tells a user little, and the `path` serves better.
- An admin cannot try, by `with`, a constraint on an attribute that ever had a withheld value.
- An admin who changes a withheld value hears any refusal as `forbidden`, even one about another fact.

The last two are meant, and the manual now says so.

It does not cover lookup refs, upserts, functions, components under a policy, or an attribute so large that its survey takes long. Lists of idents, renames and composites were tried only in written cases.
An empty list, and a minimum above the maximum, are accepted. The attribute can then have no value.

## The new functions

Against Python's `decimal` and `datetime`, with no difference: 800 cases of `round`, 800 each of `days-between`, `plus-days` and `plus-months`, and 196 averages of up to 40 digits.
Dates past the year 9999, fractions of days and a billion places are refused. A double is rounded as it is written, so 2.675 gives 2.68.

## SQL

`sql_in_batches.py` writes 20,000 claims with payments and tags, changes and deletes some, and withholds 900 facts. It works out each of four roles' histories from its own record, and loads those into PostgreSQL.
So nothing that Varve reads is trusted, as it would be with an extract.

| Tried | Outcome |
| --- | --- |
| 1,440 random groups, sorts and limits, now, in the past and with history, on two peers | All equal |
| 135 written queries: correlated groups and limits, windows over groups, sets, NaN, large sums | Three showed W314. The rest were equal or refused, but for one that only PostgreSQL refuses |
| Counting while two claims swap regions, and cancelling at random | Each count was whole and right, or was 57014 |
| A token revoked during a statement | The connection ended with no row. The client saw a closed connection, and no 28P01 |
| A group's rule removed during a statement | It ended 13 s later with the answer under the old rights. The manual promises no more |
| `\d`, `\dt+` and `\d+`; the tables of rights and transactions for limited roles | Nothing hidden showed |

## A later try: CSV, the fixes, and what shows the cluster

Another model that had not written them followed the manual, on real processes.

| Tried | Outcome |
| --- | --- |
| The adopter's migration: 31,592 transactions from five `COPY (SELECT …)` files and one mapping, under four constraints. It was killed and run again | Five tables and totals at ten past dates equalled PostgreSQL's audit table, and so did 5,840 changes of reserves |
| Its dry run, clean and with five planted faults | It foretold the number of transactions. It listed all five by file and line, and 14 rows that needed them |
| The same import with its files in another order | A conflict, and nothing saved |
| 79 variants of a file, and about 90 written ones | No misreading but a row of totals, which the manual warns of, and the case below |
| 560,000 facts, three times in turn | 7.8, 6.9 and 5.2 s as CSV, and 8.8, 7.4 and 5.6 as JSON. Eight times as many loaded with `-Xmx128m` |
| `constraints_hold.py` with seed 4108 | It held |
| W313's fix: 11 bounds and lists, each swapped, added and retracted in another spelling, and renames | It held |
| W314's fix: converted sets, `DISTINCT` and `IN` | It held. W316 is of its kind |
| S109's fix | It held, but two other ways led to the log: [S111](erasure-tried.md#what-did-not). After that fix, nine set-ups were refused or logged no key |
| An embedded peer's histograms | They counted each of 1,010 reads and 45 commits, with sums within a sixth of the caller's. `promtool` accepts the text |
| The console's plots, under 60 reads and 10 commits a second, as a peer was killed and started | They showed 60, then 19, then 58, with no spike when its counters began again |

**PostgreSQL's default format for `COPY` loads as TSV with no fault,** if it has a header. Its escapes are then saved as they stand, and a text in quotes loses them. It cannot be told from true TSV, so the manual warns of it.

**A spec keeps W313's habit.** After `x/m` is renamed, retracting its new name from `db.entity/attrs` drops nothing. The spec stays in force and its refusal gives the old name, which works. That was left.
