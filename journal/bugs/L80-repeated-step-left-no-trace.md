# L80: a repeated erasure or hold left no trace, so a restore undid it

## Found by

A model that tested the second fixes of erasure.

## How it showed

A `cancel` or `lift` failed on a primary without its standby. After the failover, the same `erase` or `hold` succeeded. Restoring the old primary's backup then revived the person, or lifted the hold.
The other way round, a failed `erase` outranked a repeated `cancel`, and the next sweep destroyed the key.

## Cause

The call found its step standing, and wrote nothing. So the failed step was the newest.

## Fix

Such a call leaves a repeat: a dated, signed record in both stores, which is replayed with the steps. It starts no new grace while its request stands, and ends only what it names.
In the row it follows a step as more lines, which earlier releases ignore. In Varve it is a value of `seal/repeat` on the subject's first step, so an auditor still sees each step once.

| Option, by reasoning | Why not |
| --- | --- |
| Take the step again | The manual says that none is taken twice, and a second `ERASE` moves the grace |
| Write to Varve before the key store commits | A write whose outcome is unknown can land after the row's lock is gone. A late `DESTROY` would then outrank a `cancel` |
| Void the steps that only the key store has, once Varve has a later one | After both stores are restored, a newer copy of the key store has acknowledged steps that Varve lacks |
| Repeat only after a failover | Restoring one backup and then another hides a step too |

## Cost

One transaction for each repeated call, which so needs Varve's writer, and one more attribute. Steps are ordered by the servers' clocks, so a standby that is behind by more than the failover took can still lose.

## Tests

`SealModelTest` now fails steps without a standby, backs up, fails over, repeats and restores. With the repeats taken out, one of its two seeds fails. On real processes, `erase_again_lost`.
