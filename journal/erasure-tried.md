# Erasure, tried

A model that had not written [the library](erasure.md) followed its manual, and read the source only after a first round of tries.
It used the unpacked archive, a cluster of ten processes, PostgreSQL 15 with the manual's role and a password, and HikariCP 5.1. The example printed what its page says.

## What held

| Promise | How it was tried | Seen |
| --- | --- | --- |
| No name in any file | Searched the cluster's folder and PostgreSQL's before and after the erasure, and a backup and an export from before | None |
| No copy of the key | Searched for the wrapped key and a hash, after `ANALYZE` | The key was in 2 files and the hash in 4. After the sweep, none. A held subject's key was still found |
| Old exports | `varve check`, with a checkpoint from before | Sound and complete |
| A hold against an erasure | 200 races over two pools, one at repeatable read, with sweeps beside them | 107 holds and 93 erasures won, and the other was refused each time |
| Restoring Varve | `--as-of` a transaction before the steps | Still erased, still held. The sweep wrote the steps again |
| Restoring the key store | From `pg_dump` | After the sweep: erased, held, and a newer subject unavailable. Before it, see S110 |
| Kills | Four threads sealed, held and erased, and one swept. SIGKILL to all of PostgreSQL 8 times, to the writer once, and to all storage nodes and transactors once | Of 738 saved subjects, 481 opened rightly and 257 were erased as asked. Every acknowledged step was in both stores |
| Unavailable is not erased | The server stopped or killed, a missing row, a wrong master key | Always unavailable, and `find` throws |
| A resend | From a second `Seal`; and 200 subjects sealed first by two at once | One transaction; the same bytes |
| A moved value | Another subject, an erased one, another attribute, and a flipped bit in each of 68 bytes | All unavailable |
| Pools | One connection, no autocommit, serializable, another schema | All worked. A read-only pool gets PostgreSQL's refusal |
| Texts | Empty, NUL, emoji, the edges of the padding, 2 MB | All came back. Half of a surrogate pair is refused |

The kills fell at random moments, not at each step, and no sweep ended between them. The audit followed a last sweep. An earlier run gave no verdict, since its audit began before the cluster was back.

## What did not

**S109: PostgreSQL's text log kept a destroyed key.** A new key is a parameter of an `INSERT`, and the server logs parameters whole with any statement that it logs.
With `log_min_duration_statement = 0`, the key was in the log after a sweep had reported it destroyed. Any threshold would do so for a slow statement.
`init` and `sweep` now refuse a server unless both limits on logged parameters are 0. With that, the key was not in the log. A log that was written under other settings is not cleaned.
The test is `SealTest.aServerThatWouldLogKeysIsRefused`.

**S111: it still did, in two other ways.** A data source with `preferQueryMode=simple` writes the key into the statement's text, and `auto_explain` shows it in a plan.
The first belongs to the application's connection, which `init` never sees. So each `seal` and `find` now checks its own connection for all of these, at one more round trip.

**The write-ahead log outlives a sweep if it is archived,** as the manual tells operators to do. With an archive command that took 2 s, the sweep's checkpoint came before the file could be deleted.
The next checkpoint deleted it. Waiting for the archive would gain nothing, since the key is then in the archive, so the manual's sentence was changed.

**S110: a restored key store showed erased people until it was swept.** The manual said so, but nothing enforced it.
Now `open`, `seal` and `find` ask Varve, in one query, which of the subjects that the key store calls live were ever erased. Only for those do they add up the signed steps of both stores.
Cached keys cost what they did, and the query was not timed. The test is `SealTest.aRestoredKeyStoreRevivesNothingBeforeItsSweep`.

- Calling `status` for such a subject would have been shorter, and would mend the store. But it needs a writer, so a subject whose erasure was cancelled could not be read during a failover.
- Varve's steps alone would not do: if Varve is the one that was restored, it may have an `ERASE` and lack its `CANCEL`.
- A model that tried the fix gave `Seal` a user's view, whose rules hid the steps, and saw the erased people again. Steps are now never read through a view to which a policy applies: the call fails.
- The query is of the peer's newest basis. A peer that is cut off from before the erasure does not see it. Nor does any, if both stores are restored to before it.

## Rough edges that were left

- Before `init`, a command says `relation "varve_seal.store" does not exist`. A null subject, text or user is a bare `NullPointerException`.
- A second `erase` of a disabled subject succeeds and leaves no step, so one `cancel` undoes both requests. A `lift` of a misspelled matter succeeds too, and prints the holds that remain.
- `find` gives an entity that holds a copy of another subject's value, though the value does not open there.
- A master key of 32 bytes is not refused when a `Seal` is made, though the manual's has 64.
- A subject whose key was lost gets a new one at the next `seal`. A resend is then a conflict, and the old values are called damaged.
- A sweep writes missing steps one transaction at a time: about 2,100 after the restore above.

Not tried: a standby and its failover, loss of power, a frozen key store, the five minutes by a real clock, and a large store.
