# The record of 4aad3429 under faults

The harness is the shared copy of testing/promises, with its second load. Every run had `--c1`, on ten cores. The machine's host took up to 40% of
those cores' time, and my other trials ran on them too. So these runs say little about the promises of time.

I added three options. `--fuse` puts each disk behind bindfs, so that a hang stops reads too. `--whole` puts each node's own log on its disk. `--keepers 3` adds
storage nodes that keep only segments. I added these faults: nodes that can open no file (`fds`), most log disks hung at once, one relay's disk hung, two zones cut
from each other, and a loss of power after which one keeper stays away. `hangs` is every fault that hangs a disk.
The kernel has no netem, so no run had delayed or reordered packets.

## Runs

**940001.** `run.py --seed 940001 --rate 150 --seconds 300 --faults disks --zones` passed. It had 0 violations in 115,012 calls, 63,358 transactions and 25 faults, and caught 82 of 82 planted errors.
It also checked 17 backups, two restores and 60 exports. Seed 940002 was planned and never started.

**940003.** `run.py --seed 940003 --rate 150 --seconds 200 --faults hangs,fds --disks --fuse --alone --relay-cache 1m` failed. It had 17 violations in 77,923 calls, 41,592 transactions and 12 faults, and caught 63 of 74 planted errors.
All 17 are READ_FAILED_BETWEEN_FAULTS: late or timed-out reads that were sent in the load's first 3 s, before any fault, with the cores 2% idle. For the other 11 planted errors, that slow start had no call in which to plant them.
My `--fuse` also ended the thread of backups at its first loss of power, so no backup or restore was checked.

**940004.** `run.py --seed 940004 --rate 150 --seconds 200 --faults clocks,late` failed. It had 1 violation in 93,527 calls, 44,042 transactions and 14 faults, and caught 82 of 82.
It is NO_RECOVERY: one query timed out just after the closing restart of every peer and relay, with the cores 5% idle and 39% taken by the host. `jump_transactor_clocks` did not get its turn.

**940005.** `run.py --seed 940005 --rate 150 --seconds 260 --faults network,zone,cut_two_zones_apart,power_then_a_keeper_stays_away --zones --keepers 3 --disks` failed, and stopped in its third round of faults.
It had 66 violations in 90,699 calls and 30,083 transactions, and caught 82 of 82.
One is NO_RECOVERY. For two minutes after the loss of power, one or both transactors failed their health, and they handed over four times for being behind their load. Writes went on, and every segment had its copies. The cores were 2 to 5% idle, and 33 to 40% taken by the host. Health came back when the load stopped.
64 are OVERDUE, all within 45 s of that restart of every node, and none took over 9.8 s. They look like C24, and I traced them no further.
One is BACKUP_FAILED, which is the harness's mistake: the backup failed during the loss of power, which was not noted as a fault because the run stopped.

**940006.** `run.py --seed 940006 --rate 90 --seconds 170 --faults hangs,kill_writers_disk --disks --whole --alone --no-watchers` failed. It had 11 violations in 48,210 calls, 23,986 transactions and 7 faults, and caught 74 of 74.
One is WRITES_STOPPED, which is real: C271. Ten are READ_FAILED_IN_FAULT, with the cores 3 to 5% idle and 37 to 39% taken by the host. In the three that I read, the client itself had stalled for 5 to 8 s.

**940007.** `run.py --seed 940007 --rate 90 --seconds 240 --faults network,zone,cut_two_zones_apart --zones --alone --no-watchers` failed. It had 7 violations in 65,673 calls, 41,305 transactions and 12 faults, and caught 74 of 74.
All are NO_RECOVERY: queries that timed out just after the closing restart of every peer and relay, with the cores 5% idle and 30% taken by the host.

**Changes of members, seed 1.** My own `churn.py 1 420` passed. It had 8 rounds on a local cluster of two to five members. Each ran a `member` command, often with a node dead or paused, then killed some or all storage nodes, and gave one an old or empty disk.
All 5,442 acknowledged writes kept their numbers, none was saved twice, none of 232 refused writes was saved, 150 answers were the same when asked again, and `verify` passed.

**940008.** `run.py --seed 940008 --rate 90 --seconds 190 --faults both,members,sizes --alone --no-watchers` failed. It had 2 violations in 55,765 calls, 25,422 transactions and 8 faults, and caught 74 of 74.
Both are OVERDUE, by 0.7 s, on the peer with no relay, 10 s into the load and with the cores 3% idle.

**940010.** `xrun.py --seed 940010 --rate 90 --seconds 100 --faults writers,zone --zones --rights-at=45` failed. It had 4 violations in 27,369 calls, 7,589 transactions and 12 faults, and caught 63 of 63.
All four are two queries that got `internal`, which is real: C277. I left its model with 0.5.0's rules of rights, and no answer or write differed from it. So it does not test the rules that have changed.

**940009.** `run.py --seed 940009 --rate 90 --seconds 170 --faults storage --no-watchers` passed. It had 0 violations in 49,270 calls, 30,796 transactions and 14 faults, and caught 74 of 74. Eight of that group's 19 faults had their turn.

**940011.** `xrun.py --seed 940011 --rate 120 --seconds 60 --faults lose_every_relay,kill_peer --alone --zones --rights-at=5` failed. It had 7 violations in 23,173 calls, 6,900 transactions and 7 faults, and caught 53 of 54.
All seven are four more queries with C277. I did not trace the planted error that was missed.

**Changes of members, seed 5.** `churn.py 5 480` passed, with 15 rounds. All 7,293 acknowledged writes kept their numbers, none was saved twice, none of 284 refused writes was saved, 150 answers were the same, and `verify` passed.

**940012.** `xrun.py --seed 940012 --rate 120 --seconds 45 --faults none --zones --rights-at=5 --no-check` is C277's script. Its record was not checked. The peers' logs showed C277 once.

## What this shows

The ten checked runs had 646,621 calls. None showed a lost, altered or doubled write, a refused write that was saved, or a wrong answer. Two passed, and eight failed as told above.
The record found C271 and C277. Reading the code and aimed scripts found C260 to C263, C270 and C272.

I did not run the groups `backlog`, `spoil` and `failover`, most of `other_disks`, about half of `writers` and `storage`, `--importing`, `--lulls` or `run_values.py`.
No run had `recover`, or a jump of the clocks that lasted over a minute.
