# Zones

## The problem

Keepers were ranked by a hash of their names alone. With 12 keepers in three zones, 21 of 399 segment files lay wholly in one zone, and
emptying a zone destroyed sealed log ([L26](bugs/L26-copies-in-one-zone.md)). A zone that was only down stopped indexing, and so
writes ([C155](bugs/C155-zone-down-stops-writes.md)).

Most choices below were made by reasoning. Only those with numbers were built or run.

## Placement

Each zone's best-ranked keeper is a candidate, and the best three of those own the shard. With fewer than three zones, the best of the rest fill up.
One zone therefore gives exactly the released placement, and an upgrade moves nothing. A shard's first owner never changes, so reads keep their
page cache while a cluster is given zones. Three random keepers cover 2.11 of three equal zones on average, so about 30% of copies move.

A put, a trim and a check of copies count *failure domains*: zones, or keepers where there are none. So there is one rule for both kinds of cluster.

## Where a zone is recorded

| Option | Verdict |
| --- | --- |
| Take zones from the cluster file, as addresses are | Rejected. A keeper drops a copy once the owners under the same version of the list have confirmed theirs. Two files that differ would give two sets of owners for one version, and keepers could drop on each other's word |
| The same, for the founding list only | Rejected for that reason: someone will add zones to the file of a running cluster by hand |
| A second ref beside the list, which older programs would ignore | Rejected. The two could not change at once, and an older indexer would go on confirming in one zone |
| Format 2 of the list, written by `create`, `restore` and `varve zones` | Chosen. Older programs refuse it with a message. A list without zones stays in format 1 |

The price is an upgrade step. `varve zones` asks every listed node for the format that it reads, but cannot see applications.

## Repairs while a zone is down

A stand-in for every copy of a lost zone would add 50% to the other disks. The sizing leaves that much for merges. It would also start 25 of 38 keepers fetching at 40 MiB/s while
they carry half as many reads again. So old segments stay at two copies, and a stand-in comes only from a zone that has none. The same rule keeps a zone that
is cut off from tripling its own data.

New segments have no third copy waiting in the lost zone, so they get a spare one, but only on a disk that is under half full. The spare is a call of its own.
A keeper alone cannot tell a spare from the stand-in that a put needs when the owner's disk is full.

## Trimming

With 2 of 38 keepers down, the log's disks grew by 7.5 GB in nine minutes. The collector wanted three copies of *every* stretch, and stand-ins came after ten minutes.
It now asks that only of the stretches that take over from the tail, and has stand-ins fetch those at once. This applies without zones too.

The first 120 seeds of `bin/simulate --zones` broke four times.

| Seeds | Cause | Change |
| --- | --- | --- |
| 51, 65 | Beside a silent zone, each listing and deletion waited 4 s for its keepers, on the thread that also trims. The tail was over 30 s behind | Keepers that are known to be down are still asked, but waited for only 200 ms |
| 37 | The new mode combined replies of 500 bytes with a round trip of 30 ms. One repair of 149 KB was moving, at 3 KB/s | The mode adds distance only where replies have their real size |
| 91 | A read that began in a storm timed out after it, and was blamed on the zone | The mode lets such reads end before it demands answers |

A later seed stalled indexing for over 14 s, when one zone fell silent just after another had returned. I first blamed the small caches, wrongly. A put had left out the returned
zone as down, and waited out its 20 s for the silent one. Old calls that timed out kept marking the returned keepers down. Now a timeout does not count against a keeper that has answered since,
and a slow put also tries the keepers that have come back. The second change alone did not end the stall.

## Distance

Simulated, with five members, 2 ms between two zones and 30 ms to the third. A commit took 7 ms, and 35 ms without a near zone, or 63 ms from the far one.

I expected the 700 ms lease to be the trouble. It was not: two standbys split the vote for seconds ([C164](bugs/C164-split-vote-over-distance.md)).
After that fix, 60 takeovers took 1.64 to 1.96 s. That leaves little of the 2 s target.

Also seen, and left: just after a handover to a transactor that had restarted, a peer's complaint made a third transactor take over. It cost under half a second.

## Five members

A restarted member needs three others of five, so three survivors cannot restart. Shrinking the group to those three would give one zone a majority, and is refused.
Replacing one lost member in the zone that has one gives four voters and no majority in any zone. The manual says to do that first. The rule for a restarted member is unchanged.

## On real processes

A cluster of the last release with six keepers was upgraded, and none of its 393 copies moved. An old peer still read it, and `varve zones` refused until that peer was upgraded.
A zone was then emptied, and `varve verify` passed.

`ZoneNemesisTest` first ran on four crowded cores, and **failed**. 79 reads at a known basis timed out in its first 35 s, before the first fault, while 17 new JVMs shared those cores.
No read failed during the three losses, and there was no other violation in 33,452 transactions. The two takeovers took under 2 s.

Unchanged, it then ran once on the eight cores that its lane asks for, and **passed**: 23,576 transactions, no failed read, and no stop of writes over 1.62 s. Those cores were 85 to 99% busy,
which suggests that four were simply too few.

The test does not print when its faults begin. So the stops were timed in a run of `bin/faults zones --rounds 2 --writes 160 --reads 160 --swaps 40`, which has the test's pace and seed.
It broke no promise in 36,379 transactions. It reports stops of 0.4 s or more.

| The zone was | It had the writer | Writes stopped, on the slowest peer |
| --- | --- | --- |
| Killed | No | Under 0.4 s, and 0.43 s as it came back |
| Emptied | Yes | 0.55 s |
| Cut off | Yes | 1.56 s |
| Emptied | Yes | Under 0.4 s |
| Cut off | No | Under 0.4 s |
| Killed | Yes | 0.88 s |

A killed process refuses connections, so a standby takes over at once. A real zone falls silent, as in the third row.

The longest stop of that run came before any fault: 2.46 s on the HTTP peer, nine seconds after the first writer took over. The embedded peers stopped for at most 0.63 s then. It was not traced.
A zone that was emptied outside the harness on starved cores once left no writer for over 10 s. Neither run showed that, and it was not traced either.

## Not done

- Readers do not prefer their own zone, so two thirds of the reads of storage cross zones.
- Nothing was run across real machines or real distance, and the 7.5 GB case was reproduced only in the simulation.
