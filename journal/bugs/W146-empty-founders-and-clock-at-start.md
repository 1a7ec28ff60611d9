# W146: empty founders began a new log, and a starting node believed any clock

Found by a model that read the manual's admissions.

## Founders on empty disks

**How it showed.** All three started with no disk mounted, and voted. One then got its real disk back, which lagged. The two folders no longer counted as empty, so the log went on from t = 1 of 20.

**Cause.** The restart rule exempted founders of whom none held anything.

**Fix.** The exemption is gone. `create`, `up`, `restore` and a new embedded database tell each founder that its disk is rightly empty. So does a change of tokens from the original directory before `create`. The call names the founder's incarnation, so a late copy of it cannot reach a later start.

**Cost.** One round of probes and calls at creation. Before `create`, members show as not voting.

**Tests.** In `DiskTest`, `foundersThatAllStartOnEmptyDisksDoNotVote` and `aStartWithNoDiskMountedDoesNotMakeALaggingLogTheTruth` failed first.

## `create` from an image of the disk

`create` now also refuses if a keeper that answers holds segments (`CreateTest`), and founds nothing if any storage node knows a later group.

With the image and every node emptied, each byte that `create` can read is what it was the first time, so no check can refuse. Drawing `db` in `create` would give the second database another name for reads. It was not built. Cluster files, certificates' greetings and the signing key carry the identity from `init`, and images from a second after `create` would repeat the drawn name too. promises.md keeps the assumption.

## A start during a jump of the clock

**Cause.** `SteadyClock` took the wall clock at its start as right. That matters only if most log members and the writer start within one jump, as on one machine.

**Fix.** A storage node keeps what it trusts in the file `clock`, with the id of the machine's boot, and its next start goes on from there. It then refuses the writer's instants until the jump has ended or has lasted a minute. An embedded database waits in `open`.

**Rejected, by reasoning.** Letting the writer doubt too. A virtual machine that was paused overnight looks like a jump, and its first minute of transactions would be dated last night. Comparing the clock with the log's last instant has the same fault at every start after a rest.

**Limit.** After a restart of the machine, or at a first start, a fast clock cannot be told from time that has passed. A jump of under a minute is believed at a start, since its effect passes sooner than the wait would.

**Cost.** One small synced file at each start. After a real step of over a minute while they were down, as in that paused machine, a cluster's writes and `Embedded.open` wait a minute.

**Tests.** `SteadyClockTest`, and the check `start_in_clock_jump`, in which the last release dated a write a year ahead.
