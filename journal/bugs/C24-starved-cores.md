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

Left: a writer that alone is starved, while its standby and storage are prompt, is still replaced after 1.15 s. It looks like one that is cut off from storage, which must be replaced within 2 s. Reads at a known basis still time out on starved peers. Before the longer wait, `bin/faults failover --trials 1 --writes 1000 --reads 1000` on two cores did not finish in four minutes. It had one needless takeover, of a writer that had been silent for 2.1 s. The other terms ended because no member answered for 4 s, through links that run in the starved clients' process.

The worklists that timed out just after a rolling restart, in two records, are of this kind. A new peer waits for nothing once it is healthy, but its JVM is still compiling: in its first 8 s a call took 42 to 74 ms of
processor time, and later ones 8 to 18 ms. With a whole cluster of 12,000 claims on two cores, no read failed at 14 calls a second followed by 70, and the slowest took 1.8 s of its 3. At 70 from the first moment, while the host took
half of those cores, worklists timed out after each of four restarts.

Tried and failed for that: 2 s of queries and pulls of the schema before the load, as a peer could make before it says that it is healthy. At 140 calls a second, 31, 331 and 60 of 700 calls then failed, against 273, 165 and 209 without. It
cures nothing, and calls that wait for a peer to start would wait that much longer.

HTTP calls on a starved peer also end late: up to 15 s after a limit of 3 s, in one record. By reading, a call's clock starts only when its network thread has read it, and that same thread answers short reads, keeps the
call's time and writes its reply. So a timer elsewhere would not help. Nothing was tried.

## Cost

On a machine where answers are late, replacing a frozen or cut-off writer takes up to 3.5 s longer. A killed one is replaced as fast as before.

## Tests

`RetryTest.resendsThatQueuedBehindAKeyDoNotEachWaitForTheLog`. `TakeOverTest.whereEveryAnswerIsLateASilentWriterIsGivenLonger`. `TakeOverTest.aWriterThatAnswersButRenewsLateStays` shows what is left, and is expected to fail.
