# Turns from memory

## The problem

One ordinary request could stop all writes. Deleting a party with 300,000 refs stopped them for 10 s ([C346](bugs/C346-large-deletion.md)), writes to a list that was once long took everybody's commits to 4 s ([C347](bugs/C347-list-once-long.md)),
and a retraction could read every tuple ([C177](bugs/C177-large-new-unique.md)). Each earlier fix had moved one read out of the serial stage, which still had the whole database to read from.

## The rule

The serial stage loads nothing and scans nothing, because it no longer has the database. Rules, policies and functions get a `NotedDb`, which turns each read into one of six kinds of `Question`.

- **Beside the stage,** a question is put to the database, and the request keeps the answer, within 128 KiB.
- **In its turn,** it gets that answer, brought up to date by novelty's links. Failing that it may read a short cached history, within 20,000 steps and 16 more for each operation. Anything else gives up.
  Giving up sets a flag, so it counts even if a function catches the exception.
- **A request that gives up is prepared again** by the very rules that its turn would run. A refusal there stands, if nothing that it took from the writer's cache has changed since. Those that need more room go one at a time.
- **From its second miss the stage waits up to 40 ms,** and then rests three times as long. That gets through a function that deletes the oldest task, whose entity changes with every turn.

The same answers tell whether anything that was read has changed. So deletions and `db/unchangedSince` now have drafts, and [the read set](function-reads.md) is gone, with its limit of 64 KiB.
Functions and predicates get 50 ms in a turn, which replaced the import's own way of leaving slow predicates behind. `TooHeavy` and `StillRunning` are gone. `NotPrepared` only unwinds the schema's rules, and a turn returns a result.

## Options that lost

None was built. They were passed over by reasoning.

| Option | Why not |
| --- | --- |
| Never run the rules in the stage, and only check drafts | Callers who race for one counter would each go round once for every winner. A transaction that describes itself, or asks for `t()`, has no draft |
| Meter the stage, and rely on caches that a rehearsal has warmed | Giants are never cached, so they would be refused for ever |
| Drop an answer when its subject changes | A busy adjuster's refs change during any preparation, so the deletion would never get through |
| Lock what a sent-back request reads | Writes to those entities would wait for seconds, which is the same stop for fewer callers |
| An index of the refs in tuples | It needs a new stored format, or memory for each tuple. The brief wait covers searches of up to about 40 ms |

## Measured

On four cores of a machine whose load was 30 to 40 on 32 cores, with a whole cluster on those four. The older figures are the bugs' reports, on three cores.

| Other writes, beside | 0.6.0 | Now |
| --- | --- | --- |
| A deletion of 1,200,000 refs, which is refused: longest stop | 35 s | 0.1 s, twice |
| A deletion of 300,000, which is saved: longest stop | 9.5 and 11.4 s | 1.07 and 0.93 s as a cluster's first; then 0.47 and 0.29 s |
| The same, while others add refs to that party | Not tried | 1.16 s as the first; then 0.77 s |
| 50 writes a second to a list that was once long: median | 3.4 and 4.0 s | 7 ms; the slowest 64 ms |

**The saved deletion misses the target of 0.1 s.** Once warm, [`deletions.py`](experiments/turns/deletions.py) shows 0.22 s in the serial stage, which has to link 300,000 facts into novelty, and 0.05 to 0.09 s for the log. Any transaction of that size costs as much.
Neither part was made quicker. Appending one large frame on three cores, as an import's batches are, is left to try.

[`RulesCost`](experiments/turns/RulesCost.java) runs the standard load through a writer's rules on one thread. It was timed alternately with 0.6.0, taking each process's best of five rounds:

| Processor time, µs a transaction | 0.6.0 | Now | Bytes allocated |
| --- | --- | --- | --- |
| Its draft stands | 34.7, 38.5, 37.0 | 33.9, 34.4, 34.4 | 29,400 to 26,200 |
| It is planned and judged twice | 58.8, 59.3, 53.6 | 57.3, 56.0, 47.5 | 52,900 to 47,300 |

The saving is probably that predicates are now looked up in the writer's cache, which was not timed apart. Nor was a write under a policy timed.

## What went wrong on the way

- Slow functions that raced for one entity all ran again after each winner. They now join the line of those that go one at a time, from their second miss.
- That line then stood at its limit of 4 s under a lasting overload, and 2 of 200 late calls were answered within 3 s. It now has the serial stage's rule, of 200 ms until it empties.
- A step was first 64 bytes of a cached history. By arithmetic a turn could then decode over 100,000 refs, so it is 16.

## What it costs

- A function or predicate of over 50 ms whose facts keep changing is `overloaded`, where it used to make everybody wait. So is a slow function that asks for `t()` on a busy database.
- A function runs again when a fact that it read has changed, even if its own answer has not. Under a policy, that includes the facts of the conditions.
- A slow `db/ensure` predicate that has a draft saw guessed numbers for new entities and for its transaction. One that reads the transaction's own facts, or asks for `t()`, runs again.
- Replacing a value of over about 30,000 characters may take a second preparation.
- [The manual](../docs/internals/transactor.md#the-serial-stage) lists what still holds others up.

## Tests

`SerialStageTest` sends each operation against ten million refs, values, revisions and tuples, with another write before each turn. It counts what a turn asks of storage, which must be nothing, and what it reads and allocates.
`ReadingTest` and `ThreadedWriterTest` hold turns against a plain database, on random histories with roots, giants, evictions and restarts. `MissedTurnsTest` runs the whole writer.

Four planted faults were each caught: a turn that may read anything, an answer that misses a change to its last datom, no brief wait, and no taking back of a list.
`ReadingTest` passed 100 seeds, and the simulation seeds 1 to 300.
