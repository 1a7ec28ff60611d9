# Erasure that trusts neither store

## The problem

[The library](erasure.md) held while nothing failed. Independent trials found fourteen bugs of two kinds.

- An answer came from one store, though either may have been restored: L72 to L74, W358 to W360, S117 and S118.
- What PostgreSQL left unsaid counted as good news: L71, S115, S116, C403 and C405.

## One decision

`Standing.Steps` adds up the row's steps and those in Varve's history, and `open`, `seal`, `find` and each step go by it. The row's `state` is still written, for 0.7.0 and for the scrub.
A key's five minutes count from when the peer was last known to be current, so they are one budget for the peer's lag and the cache.
A `sync` at each fetch would have been simpler, but no name could then be read during a failover.

A cancellation ends the request that it names. A stored one that names no standing request ends them all, as it did in 0.7.0, and a new one of that kind is refused. One that leaves another request standing is [marked](bugs/S120-repeated-cancel.md).

A call that finds its step taken already leaves a signed [repeat](bugs/L80-repeated-step-left-no-trace.md), which outranks a failed call that only a backup knows of.

## The grace

| Option | Why not |
| --- | --- |
| A sixth line in the erasure's step | 0.7.0 cannot verify such a step, and drops the line when it rewrites the row. And after a restore, a *new* erasure would carry the old, shorter grace |
| Steps of a made-up subject | The sweep of 0.7.0 fails on an action that it does not know |
| **Each grace is a signed record in both stores** | |

An erasure has the longest grace that was in force at or after it. So it carries its grace by its date, and raising the grace still protects erasures that are under way.

## Knowing that the key store is whole

A missing row may be a new subject or a lost key, and a missing hash may be nobody's text or a lost hash.

| Option | Why not |
| --- | --- |
| A step in Varve for each new key | It costs a transaction for each person, cannot be written in a dated import, and covers neither hashes nor the keys of 0.7.0 |
| Ask Varve for the subject's values | That scans every attribute without an index, at each new subject |
| Read the log since the last sweep at each `find` | A day's transactions |
| **Notice a possible restore, and read the values since the last mark** | |

That missed [a value that is saved late](bugs/W375-value-saved-after-a-restore.md). So the mark now moves only by reading, and every call allows for the values after it.

Every restore restarts the server or makes the tables anew, so the store notes its start time and its table's file. A restart looks the same, and costs a `sync`.
A store of 0.7.0 has no mark, so all values are read once.

A value whose key is lost has no known text. Leaving it out of `find` would take a loss for an erasure, so `find` fails while the basis has such a value of the same padded length.
That stops most searches of the attribute until those values are replaced or their subjects erased. It is the dearest choice here.

## The server's files

A crash in a rewrite leaves a copy that no table owns. Copying into a committed table and swapping it in would leave none, but a dump whose snapshot is older than the swap would find that table empty: a loss in place of a leak.
So the rewrite stays, and a sweep lists the files. It switches the log past every file that it has listed, recycled ones too, and waits until they are gone.

Listing needs three grants that the manual of 0.7.0 did not ask for. A sweep without them succeeds if it has no cause to doubt, and no slot or archive needs the log. That [leaves a gap](bugs/S122-sweep-without-grants.md).
The rewrite is `CLUSTER`. Unlike `VACUUM FULL`, it fails for a role that does not own the table.

## Calls

A call runs on another thread, and its caller cancels the statement at the deadline. `COMMIT` is sent as a statement, since JDBC cannot cancel `commit()`.
A role with `client_min_messages = error` would hide the warning of a cancelled wait, so each transaction sets it.

## What it costs

[The same program](experiments/erasure/README.md) as before ran on both versions in turn, on three cores of an overloaded machine.

| | 0.7.0 | Now |
| --- | --- | --- |
| A claim with six values and cached keys, in a tight loop, µs | 16.3, 16.3, 18.0 | 16.4, 16.9, 16.3 |
| That, over its twin in clear | 1.14, 1.13, 1.17 | 1.14, 1.14, 1.15 |
| With no key cached, ms | 2.8, 1.8, 2.9 | 2.3, 2.9, 1.9 |
| Sealing a value, ms | 5.6, 3.0 | 2.8 |

The first sweep of a store of 0.7.0 with 4,500 values took 3.1 s, and the next 0.3 s. No large store was timed.

## What is left

- If both stores are restored to before an erasure, nothing knows of it.
- A subject whose key a restore has lost can get a second key while none of its values is saved. Nothing then knows of the first.
- A step that failed, and was neither run again nor undone, takes effect if a backup that has it is restored.
- A sweep cannot see a standby's files, the archive, or a text log that was written under other settings.
- `find` gives an entity that holds a copy of another subject's value. That is the manual's answer: an entity may hold anybody's value, and only the application knows whose an entity is.
