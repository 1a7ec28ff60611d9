# Dividing the large packages

`query` had 88 classes in one package, `cli` 56, `runtime` 52, `server` 46 and `tx` 42. Packages of `index` and of `db` depended on each other,
and many classes had names that only their authors knew.

## How

A script did the moves, from the compiler's own table of who refers to what. It took a list of packages, lowest first, and printed each reference that pointed upwards.
Those were mended one by one. It then moved the classes, and made public only what was used across a new border.

The first step moved or renamed 347 classes, tests included. **Its cost is that 755 declarations became public** which had been private to their package.
The manual's API is still only `dev.varve.api` and the few classes that it names.

| Option | Verdict |
| --- | --- |
| Replace names as text | Not tried: `Present`, `Room` and `Source` are also words in comments, and three classes were called `Source` |
| Make every moved class and member public | Simpler, but it hides what each package offers |
| Keep `cache`, `format`, `read` and `write` tangled, or merge them | Three small interfaces were enough to part them: `PageSource`, `PageSink` and `FilteredRun` |

`ArchitectureTest` now refuses a cycle between packages.

The last one was between `model` and `model.codec`: a `Frame` is read with a `ByteReader`, which throws `VarveException`, and the manual names that. No move of a little-used class could end it.

| Option | Files whose imports change |
| --- | --- |
| Move `Frame`, `FrameTemplate`, `Batch` and `IdRanges` above the codecs | 165 |
| Move `ByteReader`, `ByteWriter` and `ValueCodec` into `model`, and let `IdRanges` write its four numbers itself. Chosen | 109 |

## Old names

Older entries of this journal use them.

| Then | Now |
| --- | --- |
| `Lookout`, `Understudy` | `FailureDetector`, `StandbyWarmer` |
| `Minder` | `FunctionRunner` |
| `Present`, `PresentFile`, `PresentStore` | `CurrentValueCache`, `CurrentValueFile`, `CurrentValueStore` |
| `Shelf`, `Mender` | `LocalSegmentStore`, `Repairer` |
| `Canvass` | `QuorumCall` |
| `Crew`, `Workshop`, `Helper` | `IndexScheduler`, `TaskRunner`, `TaskServer` |
| `Margin` | `RedundancyCheck` |
| `Hurry`, `Room` | `NonBlockingAttempt`, `WeightedSemaphore` |
| `Imagined` | `SpeculativeTransactions` |
| `Term`, of the transactor and the indexer | `WriterTerm`, `IndexerTerm` |
| `Turnstile`, of the transactor and `db` | `PreparationLimiter`, `BuildLimiter` |
| `Load`, of the transactor | `ImportSession` |
| `Source`, of `audit` and `index` | `DatabaseSource`, `RunInput` |
| `Rows`, of `index` and `peer` | `DatomRows`, `FactRows` |
| `Workers`, of `index` and `segments` | `ParallelTasks`, `DiskThreads` |
| `Audit`, of `index` | `OrderCheck` |
| `Gate` and `Client`, of `server` | `Authenticator`, `Caller` |

## Repeated code

A search of the modules for runs of six like lines found mostly fields, options and constructors. These were the longest that were the same to the letter.

| Where | Verdict |
| --- | --- |
| Twelve methods of `ViewDb` and `FilteredDb` | Merged, as `DbSubset` |
| The prefetch loops of `HolderHints` and `SeenValues` | Left. They are on the commit's path. With [a shared base class](experiments/shared-prefetch/tables.patch), prefetching, looking up and adding a hash took 1,319, 1,174 and 1,128 ns of processor time, against 1,123, 914 and 1,161. That is noisy, but does not show it to be free |
| The `with` methods of `RunConfig` and `TransactorConfig` | Left. They are a record's components in order, with no logic, and a builder would be as long |
