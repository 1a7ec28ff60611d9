# C24: on starved cores, attempts wait far past their limit, and writers are replaced with no fault
Status: open

## Found by

A model that checked a record of clients' calls against the promises.

## How it showed

With 17 processes on two cores, attempts were queued for 28 s, and a standby replaced a writer that had answered it 160 ms before.

## Cause

Attempts of one key go one after another, and each resend of a saved one waited for the log in its turn. A writer that is too starved to renew its lease for 1.15 s looks to its standby like one that is cut off from storage.

## Fix

A resend that waited behind a saved attempt gets its reply at once. And a standby that has twice lately had a late answer from storage gives a silent writer longer: four times that delay, up to 4 s.

A writer that alone is starved counts too: its late answers to the standby do, and so does each lapse of its lease that it makes good. One that still answers gets 900 ms in place of 450. It may be cut off from storage alone, which nobody can tell from a late renewal, so that is as much as the target of 2 s allows. A writer that freezes without warning is replaced as fast as before.

Left: `bin/faults failover --trials 3 --writes 1000 --reads 1000` still fails on two cores. There a writer that answered was still replaced once in each run that got far, while the load was starting, and reads at a known basis time out.

## Tried and failed

These ran on two cores of a busy machine.

| Run | Outcome |
| --- | --- |
| The test as it stands, at `5672bfd0` | **Failed** in its first trial, after 6.5 minutes. About 310 transactions were saved. The lease of the killed writer was free for 57 s before its successor wrote |
| For diagnosis, with the harness's links on platform threads | A standby took over from each killed writer. It **failed** in the third trial, since a peer had stopped following (C131) |
| The same, with C131 fixed | A standby had taken over in each of the first eight trials when the run was stopped, to free its cores. So its record was not judged. Six calls had hung for a minute, which fails a run |

Eleven JVMs and 1,000 writes and reads a second need several times these cores, and a third of the time went to compilers. The transactors' connections pass through virtual threads of the clients' process, where thousands were runnable, so as the test stands both transactors are in effect cut off from storage. The harness was left as it is.

[A later run](../admitted-reads.md#two-cores) found hung calls queued at the lock of the timers. [That lock is gone](../one-rule-for-a-slow-source.md#hung-calls), and in one run since, on two cores that other work shared, no call hung. It still failed: 30,281 reads at a known basis, and a trial in which one peer took 10 s for a read and a write.
Of about 120,000 reads, 66,000 were answered and 37,000 [refused as overload](../a-fault-is-not-overload.md). That is a want of cores, as far as its counts show. It was not profiled.

The two overdue calls of the record with seed 7201 were not traced, since that record was not kept.

## After the one judge

A starved peer now [gives its relay longer, and refuses less](../one-judge-of-overload.md). This bug's own check was not run again.

## Cost

Where answers or renewals have lately been late, replacing a frozen or cut-off writer takes up to 3.5 s longer. In the last run above, paused writers were replaced after 2.5 to 4.2 s, and those that were cut off after 1.4 s. One that is cut off from storage alone takes 450 ms longer: writes resume after 1.66 s in the simulation. A killed one is replaced as fast as before.

## Tests

`RetryTest.resendsThatQueuedBehindAKeyDoNotEachWaitForTheLog`. In `TakeOverTest`: `whereEveryAnswerIsLateASilentWriterIsGivenLonger`, `aWriterThatAnswersButRenewsLateStays`, `aWriterThatAloneKeepsStallingIsGivenLonger` and `aWriterThatAnswersButIsCutOffFromStorageIsReplacedInTime`. The check `failover_on_two_cores` is expected to fail.
