# Journal

One entry for each design decision: the problem, the options, their figures and the wrong guesses. An
entry describes the code as it was when the decision was made, and most figures come from a shared,
overloaded machine. The [manual](../docs/internals/architecture.md) describes Varve as it is, and
[Performance](../docs/reference/performance.md) has the current figures.

## The decisions that stand today

Start with these. The sections below list every entry, with the trials and the designs that were replaced.

| Part | Entries |
| --- | --- |
| The main job | [Where the time goes](where-the-time-goes.md), [the short path](short-path.md), [the peer's cache](peer-pages.md), [one walker](one-walker.md), [one rule for a slow source](one-rule-for-a-slow-source.md), [a fault is not overload](a-fault-is-not-overload.md), [a relay's cache](relay-cache.md), [its threads](relay-loops.md) and [its lists](relay-lists.md) |
| Writing | [Log replication](log-replication.md), [limiting growth](growth-limit.md), [the pipeline](transactor-pipeline.md), [the writer's present](present.md), [final refusals](final-refusals.md) [without words](refusals-without-words.md), [settling a key](settling-a-key.md), [the serial stage](serial-stage.md), [constraints](constraints.md), [takeovers](takeovers.md), [bulk import](bulk-import.md), [CSV](csv.md) |
| Storing | [The format of runs](run-format.md), [runs or one tree](one-tree.md), [the sealed log](sealed-log.md), [segment placement](segment-placement.md), [zones](zones.md) |
| Asking | [Datalog](datalog.md), [the entity type](entity-type.md), [reports](reports.md), [SQL's engine](sql-engine.md) and [its port](sql-port.md) |
| Proving and guarding | [Tamper evidence](tamper-evidence.md), [whole exports](whole-exports.md), [rights](rights.md), [erasure](erasure.md), [backup](backup.md), [forks](forks.md) |
| Testing | [One `Host`](host.md), [simulation](simulation.md), [checking answers](checking-answers.md) |

## Writing

| Entry | Subject |
| --- | --- |
| [Log replication](log-replication.md) | Why the writer appends straight to a quorum, not through Raft, and how that survives an old disk |
| [Limiting growth](growth-limit.md) | Why a log group of one or two does not grow, and each sequence that could let a former group run |
| [Moving a database](moving.md) | Keeping the old cluster stopped, and comparing a backup with it |
| [The limit on growth, tried](growth-limit-tried.md) | An independent try of moves, growth and salvage, and a reading of the changed fault tests |
| [One release back](one-release-back.md) | How 0.5.0 is refused while 0.6.0 is not, and what had to stay for it |
| [Former groups](former-groups.md) | Why members that start together ask the other storage nodes, and what no rule can detect |
| [Fitness](fitness.md) | What trimming, health and `can-lose` take as proof that a node works |
| [The transactor's pipeline](transactor-pipeline.md) | Rehearsing a transaction in parallel, so that the one serial thread does little |
| [The commit path](commit-path.md) | The collector's pauses, thread hops, and what a commit's tail is made of |
| [The writer's targets](writer-targets.md) | Each figure beside 0.6.0, and the measured cause of each miss |
| [The slowest commits](commit-tail.md) | Waits for a core and then for the disk, one append in flight, and what limits the highest rate |
| [Why an import slows](import-rate.md) | Hints that were dear to evict, flushes that are not compressed, and why there are no slabs |
| [What caps an import](import-window.md) | The serial stage's appends, and a wider window that paid only in slow motion |
| [Stops of commits](commit-stops.md) | One large array that stopped the whole writer, log members that deleted together, and a backlog that hid in a socket |
| [A commit's wake-ups](commit-wake-ups.md) | Short time slices, the log's files freed in steps, and a sampler that made part of the tail |
| [A commit in its peer](commit-cost.md) | Fewer copies of a request, and its path compiled in three parts |
| [Admitted faults in storage](admitted-storage.md) | What became of each |
| [Admitted faults in writes](admitted-in-writes.md) | What became of each, and why a lost segment of refused keys has no fix |
| [Failover](failover.md) | A standby that rehearses, what it tells storage, and why overload keeps a short queue |
| [What an import has saved](import-order.md) | Inserted transactions and renamed files. Superseded |
| [Bulk import](bulk-import.md) | Ordered batches and drafts, sharing the indexing, the collapse of a cold writer, and what limits it now |
| [The writer's present](present.md) | Keeping current values in place of histories, so that the writer's memory does not follow the store |
| [Making a refusal final](final-refusals.md) | Tickets, so that no attempt that was held up commits after its key was told of a conflict |
| [One offer for each request](one-offer.md) | Why the writer no longer infers what a refusal meant from its code |
| [A warm start from a file](warm-file.md) | Saving values that never stop changing, reading them only when needed, and retries that ate a cold writer |
| [Taking over only when needed](takeovers.md) | Three ways to replace a live writer, and the evidence that a standby now needs |
| [Warming up](warm-up.md) | What a new transactor fetches, and what is left in a commit's tail |
| [Imports that guess nothing](explicit-imports.md) | Keys as the only identity, the check before saving, and the spool |
| [CSV, and a dry run](csv.md) | Merging one file for each table, what is never guessed, and trying an import over the real database |
| [Reading CSV as it was meant](csv-read-as-meant.md) | Evidence by file and column, and what the writer minds for a row with a key |
| [Declared constraints](constraints.md) | Where they are kept so that 0.6.0 cannot ignore one, and one check for writes, declarations and unique composites |
| [Keeping refusals for good](refusals-for-good.md) | Refused keys in tables of segments, and erasing replies by deleting their keys |
| [The type `date`](date-type.md) | Adding a value type without changing past answers, and what older nodes do with it |
| [Refusals without their words](refusals-without-words.md) | Why a copy gets only `refused-before`, and why chains went |
| [A cold writer](cold-writer.md) | Why it was slow, when a backlog is refused, and a standby during an import |
| [Prefetching in an import](import-prefetch.md) | Overlapping cache misses, and what still limits the rate |
| [Replacing a slow writer](slow-writer.md) | A standby tries once, and both remember the result |
| [The feed](feed.md) | Why peers pull new transactions |
| [The serial stage](serial-stage.md) | Appending on three cores, a commit without hand-overs, and why the journal is not written over filler |
| [Turns from memory](turns-from-memory.md) | Why the serial stage loads and scans nothing, and how a request still gets through |
| [A function's reads](function-reads.md) | Checking what a function read in place of running it again |

## Storing

| Entry | Subject |
| --- | --- |
| [The format of runs](run-format.md) | Block size, compression, sorting and filters for the four indexes |
| [Tiering](tiering.md) | Which runs to merge, and why four at a time |
| [Room to grow](growth.md) | Merging large runs, and filters narrowed or in files, at the shape of 50 billion facts |
| [Runs or one tree](one-tree.md) | Both built and given the standard load: what each writes, and what a read costs |
| [The sealed log](sealed-log.md) | Keeping every transaction and its proof for ever, under a catalog of a few KB |
| [Knowing that storage has recovered](recovery.md) | Why a count from the last repair pass lost data, what replaced it, and rebuilding from the log |
| [Segment placement](segment-placement.md) | Placing, repairing and serving segments, and knowing when one is gone |

## Reading

| Entry | Subject |
| --- | --- |
| [Novelty](novelty.md) | Keeping unindexed transactions as the frames that arrived, with hash links |
| [The family cache](family-cache.md) | Packed histories that answer at any t and outlive a new root |
| [The read path](read-path.md) | What a miss costs, family cache against block cache, HTTP and the collector |
| [Sharing a cache](shared-cache.md) | Family cache against block cache, with and without one shared by a machine's peers |
| [Many peers on few cores](crowded-peers.md) | What a message costs, reading through a relay, the collector, and a cache that turned new claims away |
| [The full size](full-size.md) | 5 billion facts and 500 peers: histories shared by a relay, homes for lists, a fallback that made overload permanent, and why the p99 was missed |
| [A relay that holds every open claim](relay-cache.md) | Filling from writes, a peer that takes no feed, what the compiler cost 25 JVMs, and the density test's runs |
| [A relay's cache as a file](shared-files.md) | Reading without a call or a lock, hints for unique values, pages that had scattered, who may read the file, and what the peer still caches |
| [The tail of a whole claim](read-tail.md) | The density tests with the file, the relay's lag, a smaller cache that gained nothing, and a table whose doubling stalled a machine |
| [The figures of 0.3.0](figures-0.3.0.md) | The density test and failovers before the relay's file |
| [The figures of 0.2.0](figures-0.2.0.md) | The full-size run, failovers and lists, as they were measured before that |
| [The fetch storm](fetch-storm.md) | New roots and cold starts at full scale, a comparison that misled, and reading around |
| [One budget for a heap](heap-budget.md) | What ran nodes out of memory, a compact schema, and caches that give way |
| [Counting before decoding](counting-before-decoding.md) | The workroom for large fetches and replies, and a count that takes no lock |
| [Memory for reads](read-memory.md) | One bound for large reads, and giant families by slice |
| [What a cached pull costs](pull-cost.md) | One walk of each entity, measuring on a noisy machine, and pulls and histories of giants |
| [One walker](one-walker.md) | A pull that needs only layers, what it costs to compile, and rights that judge a family at once |
| [What is left in the walk](walk-cost.md) | Small savings that were kept, five designs that lost, and the floor of building a claim |
| [The history of a whole claim](whole-history.md) | Who changed what when components move, and answers that came back empty |
| [Datalog](datalog.md) | Planning as rows arrive, sieves for common values, and stopping runaway queries |
| [Reports](reports.md) | One sorter that spills, joins that follow families, four threads, and rules without tables |
| [Slow is not dead](slow-relays.md) | When a peer leaves its relay, deadlines without a common clock, and a backlog of news that every read paid for |
| [Lists](lists.md) | Worklists at full size: bitmaps and spans of common values, single values, stopping at a full page, and lists made by the relay |
| [Overload](overload.md) | Hedging, shedding and spreading reads, and the limiter that choked starved peers |
| [A family that is ready to send](packed-families.md) | How a relay cuts, compresses and finds a family |
| [Restarting a relay](relay-restart.md) | From its file, another relay or the runs |
| [Queries in the relay](queries-in-relays.md) | One call for a short query or a history, and the call that had to stay |
| [The new read path, measured](read-path-measured.md) | The steps together against the baseline, and small changes to the transport |
| [A peer's start](peer-start.md) | What a peer loads before its first answer, and four remedies that gained nothing |
| [What a relay's read costs](relay-cost.md) | The profile of a mixed read, one small gain, and the changes that showed none |
| [A relay's threads and its collector](relay-loops.md) | Loops for claims, the wait for a core that they left, fewer collections, and an idle relay's compiled code |
| [A relay's stops](relay-stops.md) | A heap that grew under load, and a silence every 5.2 s |
| [A relay killed, or at half speed](hurt-relays.md) | What the slow reads wait for, a quicker balancer that showed no gain, and a flat profile |
| [Cheaper histories, dates and lists](relay-lists.md) | Stamps in memory, rows against layers, a giant's first page, and what is left of a relay's cost |
| [Lists and histories at full size](long-lists.md) | What a relay asked of storage, every stamp in memory, a roster for each long list, and what is left |
| [A layer's bytes](layer-bytes.md) | Why a read is twice as large at full size, eleven forms for a claim, and why half was not reached |
| [Finding records](finding-records.md) | The console's lists, and `starts-with?` as a range |
| [Parquet extracts](parquet-extract.md) | The library, one rename for exactly once, decimal types and speed |
| [SQL's engine](sql-engine.md) | Why a type checker stands in front of H2, H2's wrong answers, and counting its memory |
| [SQL's memory and windows](sql-memory-and-windows.md) | Taking SQL's memory from the peer's budget, and adding windows up outside H2 |
| [The SQL port](sql-port.md) | Which port, rights between two fetches, and settings that are refused |
| [SQL, tried from its manual](sql-tried.md) | A model with two references, two wrong answers, and statements that ended a peer |
| [Constraints and SQL's batches, tried](constraints-and-sql-tried.md) | Two models, planted mistakes, and two wrong answers that neither model found |
| [SQL's speed](sql-speed.md) | Batches, folded groups, three missed aims with their limits, and statements that overran their limit |
| [An entity is a type of its own](entity-type.md) | Why the checker was written anew, what it costs, and the size that it missed |
| [Totals and inputs](totals-and-inputs.md) | How a total takes each value once, and why a harmless clause changes no answer |
| [The entity type, compared](entity-type-compared.md) | A reference written from the manual, and each change from 0.6.0 by kind |
| [Types in queries](query-types.md) | Typing a query before it runs. Superseded |
| [A last pass over a query's types](last-pass.md) | Verifying what that checker had converted |
| [The fixed queries, compared](queries-compared.md) | Replays on 0.5.0, Datomic and Java 21 |
| [The thin peer](thin-peer.md) | Calls without Netty, smaller units of compilation and a shorter path |
| [The news](news.md) | Asking only when a reader needs it, and why neither way of sending fewer keys was kept |
| [The short path](short-path.md) | A claim without the hashes of changed keys, what a peer still compiles, and one busy peer |
| [Cold claims](cold-claims.md) | Closed claims and lists from the relay's own disk and memory |
| [Cold relays and overload](cold-and-overloaded-relays.md) | Why loading starved, and why peers did not shed on real processes |
| [Every relay cold, under the full load](cold-relays-at-full-load.md) | Why two cores cannot do it in a minute, and why calls wait while a relay loads |
| [Keeping the shared file, and deleting it](shared-file-kept.md) | Peers beside their relay, against peers apart from it |
| [About 70 cores](seventy-cores.md) | The new read path and a zone's loss on separate machines |
| [Cold starts, timed](cold-starts-timed.md) | A cold writer, cold relays and the backup drill on 32 cores |
| [5 billion facts](five-billion.md) | This release on a store of the full size |
| [Ten times the size](ten-times.md) | Arithmetic for 50 billion facts and 5,000 peers, and what would break first |
| [Second 34](second-34.md) | Why the p99 doubled late in every run, whose compiling a peer does, and its first answer |
| [The driver apart](driver-apart.md) | Taking the driver's drawing and checking off the timed path, and what that alone changes |
| [The yardstick's writes](yardstick-writes.md) | Why they failed with 500 peers |
| [The peer's changes, timed](peer-changes-timed.md) | The main job beside 0.7.0 with one driver, and what stands in the way |
| [The peer's cache in pages](peer-pages.md) | Ending long pauses and full collections: a ring or pages, on the heap or off it |
| [What a read sends](what-a-read-sends.md) | Calls, system calls, wake-ups and bytes for each read, and a writer's needless polls |
| [Timing the short path](timing-the-short-path.md) | The main job beside 0.6.0 on idle machines, step by step, and what its slowest reads wait for |
| [Where the time goes](where-the-time-goes.md) | The whole store and the whole load together, beside the limits of the hardware |
| [500 peers on 220 cores](five-hundred-peers.md) | The whole load on 400 million facts: the limit moves from the relays to slowed machines of peers |
| [5 billion facts and 500 peers](five-billion-and-five-hundred.md) | The whole store and the whole load for half an hour: the relays hold, and new or slowed peers refuse reads |
| [Starved peers](starved-peers.md) | Why a peer that is short of cores blamed its relays, a remedy that failed and one that worked |
| [Small changes to a peer's cost](peer-cost.md) | One change gained and three did not. JVM flags gain more than code |
| [The slowest hundredth](slowest-requests.md) | Commits wait for relays' saves on a shared disk, and claims for peers' compilers and a relay's collections |
| [Every feature of 0.5.0](every-feature-0.5.0.md) | What the new read path costs other features |
| [Every feature of 0.7.0](every-feature-0.7.0.md) | What the short path costs other features, and embedded claims beside 0.6.0 |
| [What the fixes since 0.5.0 cost](cost-of-the-fixes.md) | That release and its fixes, timed in turn |
| [What the new rules cost](cost-of-right-answers.md) | The main job beside 0.6.0, after the entity type and the new serial stage |
| [0.5.0 on 32 cores](figures-0.5.0.md) | The main job beside the commit before this release's last changes |
| [0.7.0 against rivals](rivals-0.7.0.md) | Datomic, PostgreSQL and 0.6.0, and a query that failed once |
| [0.5.0 against rivals](rivals-0.5.0.md) | Datomic and PostgreSQL, and a worklist that became slower |
| [Admitted failures of reads](admitted-reads.md) | What was fixed, what cannot be, and what is still untraced |
| [One rule for a slow source](one-rule-for-a-slow-source.md) | A blocking call under one watchdog, which rules for late calls proved needed, and noticing overload on full cores |
| [One judge of overload](one-judge-of-overload.md) | A surge that a pool hides, and limits that fell too far on full cores |
| [A fault is not overload](a-fault-is-not-overload.md) | Telling them apart by the demand, a limit for each kind of read, and cold peers on 32 cores |
| [Shedding by the wait](shedding-by-wait.md) | Why rates do not show overload, and a limit that cannot keep itself in force |
| [Admission](admission.md) | One rule for a writer's backlogs, a line for each busy claim, and peers that hold back |
| [Stale reads](stale-reads.md) | Why a preparation keeps each result until that itself is stale |
| [Overload](overload.md#with-75-peers-on-32-cores) | Three times the load, on 32 cores |
| [A cold writer catches up](cold-writer-catches-up.md) | Warm-ups wait, a cold write fetches less, and a backlog is held |
| [Rights, tried again](rights-tried-again.md) | A second independent try: five bugs, their fixes tried, and what a policy costs |
| [The upgrade to 0.5.0](upgrade-to-0.5.0.md) | A rolling upgrade under load, and a fixture from each released commit |
| [The release of 0.7.0](upgrade-to-0.7.0.md) | Its rolling upgrade, its fixtures, and what the released commits themselves wrote |
| [The manual, followed](manual-followed.md) | What a reader who was new to Varve ran on each page |
| [Full-text search](full-text.md) | A pure test of the text, and an index that only proposes |

## Auditing and operating

| Entry | Subject |
| --- | --- |
| [Tamper evidence](tamper-evidence.md) | Who signs checkpoints, what an export proves, the keyed digest, revoking a certificate, and where verification is weak |
| [Erasure](erasure.md) | Sealing in the application, deciding holds, getting a key out of PostgreSQL's files, and what opening costs |
| [Erasure, tried](erasure-tried.md) | What held when the manual was followed on a cluster and a PostgreSQL, and where a destroyed key stayed |
| [Erasure that trusts neither store](erasure-two-stores.md) | Deciding from both stores, noticing a restore, and listing the server's files |
| [Which node answered](node-identity.md) | Proving that a connection reached the node meant, and name look-ups that cannot stall it |
| [Whole and private exports](whole-exports.md) | Signing a claim's own history, against a tree of facts or of entities |
| [Revocation and health](revocation.md) | Tokens and revocations through the log group, how a peer knows that it is current, and renewing keys |
| [Outside the journal](memo.md) | What a storage node remembers when its refs are lost or put back |
| [Schema rights](schema-rights.md) | Why the transactor checks an admin's token itself, and only when it is needed |
| [The read log](read-log.md) | Where to record who read what, and what that costs a read |
| [What the log of reads costs](read-log-cost.md) | Hashes that cost more than the sync, the floor under it, and a ring that was not kept |
| [Backup and restore](backup.md) | What to copy, and why a restored database is a new one |
| [Backups in object stores](object-store-backup.md) | A chain of manifests that fences writers, and shipping the log apart from the indexes |
| [The peer on Java 21](java-21.md) | Three ways to read the relay's file, and a deadlock that only 21 has |
| [The Python client](python-client.md) | JSON that names its types, and why the client dropped urllib3 |
| [Sign-in](sign-in.md) | Providers in the access list, revoking a person, and keys fetched in the background |
| [The HTTP server](http-server.md) | Whole replies and bounded memory on a small heap |
| [What a read over HTTP costs](http-speed.md) | The floor under a round trip, and ten remedies with their figures |
| [Streaming an answer](streaming.md) | Lines that cannot end by accident, and sorted answers larger than memory |
| [The console](console.md) | Exact numbers and dates in a browser, and operating a cluster from the manual |
| [A library that imposes no versions](libraries.md) | Relocating Netty and the rest, and reading results as records |
| [Broken nodes](broken-nodes.md) | Mending an unreadable sector safely, and naming a full disk |
| [Local processes](local-processes.md) | Keeping track of ten processes with no supervisor |
| [Zones](zones.md) | Where copies go, and repairs and trimming while a zone is down |
| [Naming a forked database](forks.md) | Why a request must name a restored database, and what no rule can catch |
| [Rights](rights.md) | Where the policy lives, how older releases are shut out, and what a claim costs |
| [One rule for what a rule covers](rights-one-rule.md) | Components that do not form trees |
| [How long rights are kept](rights-lease.md) | Making a withholding take hold everywhere within five minutes |
| [Admitted faults in rights](admitted-in-rights.md) | What became of each |
| [Admitted faults in backups, access and proofs](admitted-backups.md) | What became of each |
| [Narrowed promises](narrowed-promises.md) | Those that cannot be kept as they were worded |

## Testing

| Entry | Subject |
| --- | --- |
| [One `Host`](host.md) | Letting blocking code run under a seeded scheduler, and which TLS |
| [Simulation](simulation.md) | Learning the truth from the wire and the disks, and what the seeds found and miss |
| [Fault runs](fault-runs.md) | Real processes under faults, and what those runs found |
| [An independent record of 0.4.0](record-27db993.md) | Five runs under faults, and which promises they held or did not check |
| [The same of 028473ae](record-028473ae.md) | Ten runs, after the first fixes |
| [The same of 5672bfd0](record-5672bfd0.md) | All nine groups of faults, and a table of the promises |
| [The same of 9a72bac0](record-9a72bac0.md) | Seven groups of faults, trials of functions and exports, and a table of the promises |
| [The same of 040b7af7](record-040b7af7.md) | Faults of writers and storage, and a second reading of the changed checks |
| [The same of 53c627b0](record-53c627b0.md) | Faults of relays, writers and storage on the new read path, and the checks that changed |
| [Runs repeated](reruns.md) | Four fault runs that had failed, and the checks of every known bug |
| [Dividing the large packages](packages.md) | How the classes were moved, and their old names |
| [A shorter manual](manual-length.md) | What was cut to get from 65,000 words to under 50,000, where it went, and what would not shrink |
| [Running the tests in lanes](test-lanes.md) | Why CI idled, the build folders, and each lane's time |
| [Three checks that had been loosened](loosened-checks.md) | Reads by date, the plant that never syncs, repeated conflicts, and reads that fail between faults |
| [The changed tests, read](changed-tests-read.md) | Whether each test that changed after 0.6.0 is as strict, and new seeds |
| [Failures that nobody has explained](unexplained-failures.md) | Rare sightings with no proved cause |
| [Fixes, tried](fixes-tried.md) | Independent tries of the fixes since 0.5.0, and the leads that have not been traced |
| [Trials after 0.7.0](trials-after-0.7.0.md) | Independent tries of that release and of its first fixes, and their leads |
| [Trials of the second fixes](trials-of-the-second-fixes.md) | Independent tries of the changes after those, a short record, and their leads |
| [Bugs](bugs/) | One file for each bug: who found it, its cause, its fix and its test |
| [Rights, tried](rights-tried.md) | What an independent try of rights and sign-in found |
| [Writes, tried](writes-tried.md) | An independent try of refusals, late constraints, dated imports, reused values and the serial stage |
| [Search and the upgrade, tried](search-and-upgrade-tried.md) | A rolling upgrade, search and extracts, tried from the manual |
| [The record of 0eddef55](record-0eddef55.md) | Two fault runs, and which changed checks are as strict as before |
| [The record of e698c4ba](record-e698c4ba.md) | Ten fault runs, and six kinds of error that the checker had missed |
| [The record of e433ccbf](record-e433ccbf.md) | Seven runs under tangled faults, which found W218 |
| [The record of 6ee13088](record-6ee13088.md) | Runs on starved cores, which say little about time |
| [The record of 4aad3429](record-4aad3429.md) | The same, with the second load |
| [The record of 8d0ddb6d](record-8d0ddb6d.md) | Eleven runs, and two new bugs |
| [The record of 14e1d628](record-14e1d628.md) | Five runs that failed on limits of time |
| [The record of 94398690](record-94398690.md) | A partial record |
| [Two mistakes in the checker](checker-mistakes.md) | Sound runs that it reported as broken |
| [The record of 82feba02](record-82feba02.md) | Every group of faults, after the log group has changed too, and a crash of the judge of values |
| [The record of 3d000f9b](record-3d000f9b.md) | Faults after the serial stage was rewritten, and a check of refusals that had judged nothing |
| [The record of a261f86a](record-a261f86a.md) | Twenty runs for 0.7.0, with SQL and constraints under faults, and the cause of each that failed |
| [The figures of 0.4.0](figures-0.4.0.md) | What that release's manual gave |
| [The fixes after 0.4.0](fixes-after-0.4.0.md) | What users could notice of each |
| [Checking answers](checking-answers.md) | Checking every answer of a benchmark without a copy of the store |
| [Comparing with Datomic](datomic-comparison.md) | Random queries on both systems, and what they found in each |
| [The baseline](baseline.md) | The first whole system under the standard load |
| [The read path's baseline](read-baseline.md) | What a read costs with relays apart, and how the path collapses |

[`experiments/`](experiments/) holds the options that lost, and the programs that measured them, outside
the build. A folder with no README of its own is explained by the entry that links to it.
