# Imports that guess nothing

## The problem

Fourteen bugs came from an import inferring a file's identity, order or format. Three were still open, and each had been shown to have no fix under the
promises of the time: [W124](bugs/W124-insertions-in-a-pipe.md), [W125](bugs/W125-copies-without-keys.md) and [C94](bugs/C94-quiet-pipe.md). Two equal payments without keys may be one or two. A pipe cannot be both saved on
arrival and refused whole.

The look-ahead was also slow. On many machines, an ordered Java import saved 0.4 to 0.6 million facts a second, and 1.0 to 1.6 million in any order, since it waited for a round trip for each 256 KiB.

## The decision

The caller says which it means.

- Transactions without keys need `--key`, and the writer's check of keys is the only identity. The search of the log, the turns and the ref of marks are gone. The refs `varve/imports` and `varve/import-turn` stay in older databases, unread.
- An ordered import checks all its input, and then saves with no look-ups. The check keeps four calls in flight.
- `--any-order` and `ImportWriter` save on arrival.
- The format comes from `--format` or the name, and is otherwise JSON.

## The options

These were compared by reasoning.

| Question | Option | Why, or why not |
| --- | --- | --- |
| What to spool | The pipe's bytes | Whether a spool is needed is known only at the first new transaction, so a resumed pipe would spool all that is saved |
| | **Encoded transactions, from the first new one** | Built. They are also parsed only once |
| | The same for Java, which could then keep its `Iterator` | At 57 bytes a fact, 5 billion facts would need 285 GB, where a generator can run twice |
| When to skip the check | Never | The same 285 GB for a pipe |
| | When the saved prefix ends at the newest transaction | Wrong if Z was saved, then A, and the input is A, a new one, Z |
| | **When the database holds only the saved prefix** | Built. It takes a bit for each transaction. A schema that was saved apart from the load makes it two passes |
| | For files too | A missing `--key` or a bad line would be found after some had been saved |
| The second reading | Trust it | An `Iterable` that hands out one iterator twice would save nothing, and report success |
| | **Compare a digest of each batch** | Built |
| Marks in a ref | Keep them | They saved no time, since every key that they covered was looked up anyway. They made the name a second identity for transactions that have keys |
| Saving on arrival | Send after 0.2 s of waiting | It needs a timer, and delays a lone transaction |
| | **Send whatever has come** | Built. Batches grow by themselves while calls are in flight |

## What it costs

100,000 new transactions with keys, 900,000 facts, into a database that held others. The command and four nodes shared three cores of a crowded machine, and the builds ran
alternately. These are the command's seconds of processor time, with the JVM's warm-up. The noise is larger than any difference but the last. The gain over a real network was not measured.

| Input | `8a3900f3` | Now |
| --- | --- | --- |
| A file | 7.3, 9.0, 9.3 | 11.2, 7.4, 10.6 |
| The same file again | 6.6, 9.8, 5.5 | 9.0, 5.9, 6.8 |
| An ordered pipe | 7.1, 9.3, 7.7 | 9.5, 8.5, 5.7 |
| A pipe in any order | 8.4, 8.6, 6.5 | 4.9, 7.3, 4.5 |

The main source was expected to lose 450 lines, and lost about 70. The guessing was about 800 lines, but the spool, the check of the second reading, the look-ups in flight and `ImportWriter` are new.

An import by `8a3900f3` was killed after 25,401 of 150,000 transactions. With its file's name as `--key`, this build saved exactly the rest.

## What stays the caller's word

A transaction without a key is known by its place. It may not follow one with a key, [since it could then move unseen](bugs/W150-keyless-after-keyed.md).
A copy under a new name counts as new.
