# Naming a forked database

## The problem

After a restore or a `recover`, the transaction numbers past the fork have been given twice, and some entity ids too. An application that kept one from the parent could get
an answer about something else. `db` was optional, so the peer searched each request that lacked it for numbers that might be lost: in a read's arguments, in a query's text and rules,
in what the query computed as it ran, and in what a transaction function did with its arguments.

Seventeen bugs came from bare numbers after a fork (model-labelled). Four were still open: W84, W123, W127 and C49. Two others, W118 and W119, were sound requests that a fix had come to refuse.
The search cannot be exact, because a number does not say whether it is an id, a transaction or an amount.

## The options

| Option | Wrong answers without `db` | Cost | Tried |
| --- | --- | --- | --- |
| Search further | W123 and C49 stay whatever is searched, since an ordinary id looks like any other | Each step refused more sound requests | Built twice, and caused W118 and W119 |
| Put the database into every id and number | None | Changes stored ids, and promise 2, that numbers run 1, 2, 3 | By reading only |
| Require `db` always | None | Breaks every program, though most databases never fork | By reading only |
| Let the library send the identity that it connected to | All of them | None | Built, and was W95 |
| **Require `db` after a fork** | None | Callers of a forked database change one setting | Chosen |

## The rule

A request that names no database counts as the first ancestor's. An ancestor's request may read only the history that it shares with this database, where every number means the same in both.
So one check serves a missing name and an old one, and nothing looks inside the request. `Numbering` holds it.

- **A Java value is checked when it is read.** `connection.db().asOf(100)` takes the newest value before it says where the read ends, so refusing `db()` would refuse a read that the rule allows.
  Without a name, the newest value can only be cut. Every cut is checked as it is made.
- **A bookmark never holds a newer identity than its caller gave.** Otherwise `db(Basis.NEWEST.atLeast(connection.bookmark(1)))` would name the database for an application
  that has never heard of the fork. That is W95 by another way. Without a name, bookmarks hold the first ancestor's identity.
- **A name in a request comes before the setting.** The setting says what the application as a whole has been told. A stored bookmark, or the `db` in a request's file, says where one number came from.
- **A connection that has named the database may follow the log from an ancestor's bookmark** at or before the fork. That is how a subscriber resumes after a restore.
- **A wrong setting fails when connecting.** Such a connection could have read the shared past, but an application that starts and then fails every write is harder to diagnose.
- **Commands do not take the identity from the cluster's directory.** A script's numbers are as old as the script, whichever directory it is pointed at. They take `VARVE_DB`.
- **`--parent-last-t` is gone.** It bounded the lost numbers, and without the search no number is compared with a bound. Its ref stays in older databases, unread.

The skipped ids stay as a second guard. The lost dates stay, since a date carries no identity.

## What no rule can catch

**An old number that is sent with the new identity.** Let the fork be at 100. One application has 105 from the parent, and its operator changes the setting without discarding that.
Another has 105 from the new database. Both send `{"asOf": 105, "db": NEW}`, with the same token, to the same peer. The peer's state and input are the same, so its answer is too.
An answer is wrong for the first, and a refusal leaves no way to ask for the new 105. Only numbers that no two histories share would tell them apart.
A restore cannot skip to those, since it cannot know how far the parent went, and promise 2 allows no gap.

**An id that a restore by 0.3.0 or earlier gave again.** Without `db`, or with the parent's, it is now refused. With the new `db` it is the case above, but with no skipped ids behind it.
Moving those entities to new ids would change past answers and signed transactions.

Both are stated as assumptions in [the promises](../docs/reference/promises.md#what-is-assumed).

## What it costs

The main source is 1,020 lines shorter. `GivenNumbers`, `CallersValues`, `Watch`, `NamedIds`, `Doubt`, `DoubtedCall` and `ParentEnd` are gone.

Every caller of a forked database needs the setting, even one that keeps no ids. After a restore it needs new credentials anyway. After a `recover` this is new work in the middle of an outage:
writes fail until the setting is changed, though a `recover` often loses nothing. Nobody can prove that it lost nothing, so no exception is made.

A peer of 8a3900f3 marks a function's call that has numbers and no `db`, on a forked database only. The new transactor does not know the mark, and refuses the request as `invalid`.
Keeping a decoder for it would only have changed the code of that refusal.

A cached pull costs no more than before. On an embedded database, the reading thread used 623, 537 and 550 ns for each, against 803, 605 and 549 at 8a3900f3, run alternately on a busy machine.

## What skipping ids costs

A restore skips families at random, at least 67 million in a new database. Entities with an ident have few ids to share, so only about 32,000 to 65,000 of those are skipped.
New components of an entity from before the fork go into a second family, so a cold read of it may take another round trip.
