# One walker

## The problem

The tail of a whole claim came of the peers' processor time, and of their compilers above all. A pull needed a database value, with its pins, batches and futures, even when every layer was at hand.
Its walk took the compilers 1.4 to 2 s of a new JVM. Under a rule with a condition it cost nine times as much, and a scan 40 to 75 times (C349).

## Method

[The programs](experiments/one-walker/) pull 4,000 of the standard load's reads from 3 million facts, with every history in memory. A model ran them on four cores of a machine at a load average of 30 to 80,
where the same code took 31 to 57 µs from one minute to the next. So builds take turns in one JVM, or run at the same time, and only ratios within a row count. The old build is `35644b19`.

## The walk

`Walker` is the only implementation of a pull's rules. It needs a schema, a t and a `Source` of layers. What is rare goes to an `Engine` over the database value, which is not made until then:
reverse refs, giants, withheld facts and views. Either way an entity is a `Holdings`, one attribute after another, so there is one loop.

| Three runs each | Old | New |
| --- | --- | --- |
| A new JVM at 160 reads/s for 40 s: processor ms | 2,070, 2,030, 2,220 | 1,650, 1,780, 1,720 |
| The compilers' ms, with their waits for a core | 1,880, 1,581, 2,016 | 1,229, 1,009, 1,360 |
| µs a read in its last 10 s | 94, 94, 85 | 86, 109, 102 |
| Hot, µs | 34.3, 34.7, 40.3 | 35.1, 36.1, 38.7 |
| After 32 MiB of other writes, µs | 50.8, 53.5, 57.8 | 53.4, 48.4, 57.1 |
| KB allocated | 35.1 | 27.9 |

**The walk itself is no faster.** It compiles in two thirds of the time, makes a fifth less garbage, and lets a peer read a claim with no engine. Long lists are level, or up to a seventh slower (`Giants`).

Each row below adds one change. The figures are single runs, and the size of the code is the steadier of them.

| | Optimized code, KB | Its ms | KB a read |
| --- | --- | --- | --- |
| Old | 206 | 1,228 | 35.1 |
| One pass for each entity, and lists without datoms | 137 to 158 | 985 to 1,295 | 32.8 |
| A loop for varints that is not unrolled | 141 | 887 | 32.8 |
| One trail for all siblings, an id boxed once, and no recursion over layers | 115 | 600 | 27.9 |
| The quick cases for a group's head and a varint of one byte, put back | 124 | 701 | 27.9 |

The last row bought back about 3 µs of a hot read. Then the root was made to enter by the same method as any other entity. In a real peer, what a pull does once had compiled to 18 and 13 KB, and is now 8.
In two such peers the walk was not compiled a second time. The one late trap was the first time that two threads decompressed at once.

### What lost

| Option | Result |
| --- | --- |
| [A loop on raw bytes](experiments/one-walker/plain-runs.patch) for each run of plain values | 45.3 µs against 46.3, and 37.6 against 37.6. A component's runs are about three values long |
| Not sizing each value for the limit of memory | 41.8 µs against 42.3 |
| Turning giants and views into made-up layers, so that there is one kind of entity | Not built. It would hold a large value three times |
| Walking again after a fetch, in place of holes | Not built. A wide tree would be walked once for each batch |

With no plain value decoded at all, a walk took 28 µs of 42. In a whole call through a relay the walk is about half of the peer's time, and zstd 4%, so the layers' form was left alone.

## Rights

In the walk, rights are one bit for each attribute. The cost was in finding each part's owners, since any entity anywhere may hold it as a component, and then may hide it.
That took a look-up of the refs to every part, and a general solver for each.

A family is *enclosed* if no other has ever held a member as a component. Its own history then shows every owner, and `FamilyTree` judges all its members in one pass. `Enclosures` keeps that in two bits a family:
the runs are searched once, and later frames are watched. It travels as a key, `Key.owners`, whose history is empty or giant, so the calls and caches needed nothing new. A relay sends it with the claim.
Whatever is shared, moved or in a cycle still climbs, by the same rules of `Verdict`.

| Times the cost with no viewer | No condition | A condition and an exception | An exception, and parties judged too |
| --- | --- | --- | --- |
| The walk alone, old | 1.07 | 9.5 | 8.5 |
| The walk alone, new | 1.04 | 1.36 | 1.63 |
| The whole call through a relay, beside writes, new (83 µs with no viewer) | 1.05 | **1.24** | **1.39** |

The aim was 1.2. About a third of what is left is the pass over the claim's attributes. The rest is the keys of the parties, a look-up of the number that the plain path skips, and the view.
A bit in each family's own piece of the reply would save those keys.

| Other ways to know the owners | Why not |
| --- | --- |
| A cached history of the refs into a family | 300 bytes of heap for each open claim, and one that an attribute's change makes wrong |
| A bit in each run, that no ref of an attribute leaves its family | Older runs lack it, and one shared part would slow the whole database |
| Taking a family that was born while the process watched for enclosed | It would save one search, and rest on no ref ever naming an id ahead of its entity |

### A peer that follows the feed

The table above left out a busy peer on a small database. It called its relay for `Key.owners` at every new t, which is [C361](bugs/C361-busy-peer-asks-for-owners.md). These are `PolicyCost`'s last rounds, from one or two runs of each. The calling peer had its spell switched off.

| Times the cost with no viewer | No condition | A condition and an exception | An exception, and parties judged too |
| --- | --- | --- | --- |
| Following the feed, before | 1.0 | 1.7 to 2.0 | 2.5 to 2.9 |
| It keeps the relay's word, with the last row's change too | 1.0 | **1.27 to 1.37** | **1.40 to 1.47** |
| Calling its relay, before | 1.04 | 1.20 to 1.26 | 1.39 to 1.45 |
| The same, once a list is judged ahead with no streams | 1.05 | **1.23 to 1.28** | **1.36 to 1.42** |

The last change gained nothing that these runs can show, and was kept for its one fewer method. The aim of 1.2 is still missed. In the busy peer, the pass over the family's attributes is 11% of a read under a condition, and half of what rights cost.
Judging parties is another 15%. The next step is to keep each layer's links and tried datoms, which do not depend on the viewer, in place of that pass.

### Scans

After 4,096 datoms, a dense scan by entity reads two more streams beside it: the refs by their targets, and each condition's first attribute. They feed the same `FamilyTree`, so no family is fetched.

| A million amounts, of which the viewer sees a quarter, ms | No viewer | Old, one cold run | New, cold | New, warm |
| --- | --- | --- | --- | --- |
| `datoms` | 440, or 2,400 cold | 93,600 | 3,100 | 1,300 to 1,400 |
| A sum | 190 to 250, or 1,200 cold | 41,100 | 2,700 | 790 to 1,290 |

That is **3 and 4 to 5 times, and misses the aim of 2.** The scan now decodes 2.2 datoms for each one, so it cannot reach 2 this way. It would take verdicts that outlive a request, such as a bitmap of families for each value of a condition.

## Records

A claim of 50 payments took 212 µs and 188 KB as records, and 33 µs as maps. Each component of each record built the list of all the keys that might stand for it. They are now tried in turn: 93 µs and 49 KB.

## Checks

`RandomPullTest` holds every option of a pattern against a model, from warm and cold caches, giants, `with`, `since`, and layers cut at random. `FamilyTreeTest` holds whole families against the climb, through jumps, restarts and changes of the schema.
Both passed 1,500 seeds, and each failed when a fault was planted.

## Mistakes

- I expected a tighter loop to save a quarter. A first trial did, but it had left out the parties.
- A peer took `Key.owners` for a key of the schema's family, and so for current, because its scan starts at entity 0. A query could miss a new owner. It was found by reading, and not by the random policies, whose pulls had brought the key anew.
- Judging fetched each family, even where no condition read it. `SmallHeapTest` then ran out of heap once, as a crowd read the log of very large values. Now only a condition makes it fetch one, and six runs passed.
  That cause is not proved: the old build too fills 506 of its 512 MiB after a full collection.
