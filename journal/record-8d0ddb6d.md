# The record of 8d0ddb6d under faults

No run lost a write, saved a key twice or gave a wrong answer to a read. Six of the eleven runs of `run.py` and `run_rights.py` failed for other reasons, two of which are new bugs. No seed was run twice.

Every run had ten cores and `-XX:MaxRAM=12g`, and all but the first two had `-XX:TieredStopAtLevel=1`. Checks of earlier runs and the small trials below shared those cores.
So these runs say little about the promises of time. The minutes include the check. Every run caught all its planted errors.

## The usual load

All but the first had `--rate 300`.

| Seed | Options of `run.py` | Calls | Faults | Minutes | Result |
| --- | --- | --- | --- | --- | --- |
| 950001 | `--rate 150 --seconds 90 --disks --alone --faults fill_read_log,hang_read_log,kill_peer` | 42,064 | 10 | 4.0 | Passed |
| 4100001 | `--faults disks --seconds 240` | 154,475 | 12 | 8.4 | Failed. 11 `HEALTH_WRONG` |
| 4100003 | `--faults both --seconds 100` | 74,925 | 5 | 5.4 | Passed |
| 4100004 | `--faults sizes --disks --seconds 110` | 82,790 | 2 | 6.3 | Passed |
| 4100005 | `--faults network --seconds 130` | 93,681 | 6 | 6.0 | Failed. Five `READ_FAILED_IN_FAULT` |
| 4100006 | `--faults spoil --seconds 90` | 82,741 | 13 | 4.6 | Passed |
| 4100008 | `--faults power_everywhere,power_in_storage_alone,power_while_catching_up,fill_one_disk,fill_one_disk_and_lose_writer,fill_disks_in_turn,fill_disks_then_power,fill_transactor_disks --seconds 180`, which 4100001 had not reached | 166,607 | 15 | 8.8 | Failed. Two `RELAY_NOT_REJOINED` |
| 4100011 | `--faults writer_loses_large_packets,reset_connections,one_storage_node_loses_large_packets --alone --seconds 90` | 78,733 | 7 | 5.3 | Passed |

`run_values.py 4100010 120` passed in 2.8 minutes, with 21,485 calls and 14 faults.

- **`HEALTH_WRONG`** is real. A peer counts the age of its basis from its own start. So one that starts beside a stale relay says that it is healthy for up to 10 s, even while it refuses every read.
  A script showed it in both of two runs, and once in 0.5.0.
- **`RELAY_NOT_REJOINED`** is real, and was not repeated. After a loss of power, relay-3 found no folder for its shared file, and kept its cache private until its next start. Its peer read through calls.
  By reading, whoever removes a dead relay's file also removes the empty folder, which a starting relay may just have checked.
- **`READ_FAILED_IN_FAULT`** is not traced. Five checkpoints timed out, since neither indexer answered for about 4 s while the writer lost large packets.
  `run_values.py` ran on the same cores, the clients stood still for up to 2.7 s, and checkpoints took 2.4 s before the fault. So it looks like C24.
  4100011 was chosen after that result, to try the same fault with no second cluster on its cores. It had that fault three times.

## The load under a policy

These are runs of `run_rights.py --rate 150`. **All failed**, since each shows what is left of W258. Every such copy was an admin's, sent while some fact was withheld.

| Seed | Options | Calls | Faults | Minutes | W258 | Other violations |
| --- | --- | --- | --- | --- | --- | --- |
| 4100002 | `--faults writers,late --seconds 140` | 58,367 | 13 | 4.3 | 77 | None |
| 4100007 | `--faults storage,zones,clocks --seconds 140` | 58,358 | 17 | 3.9 | 37 | None |
| 4100009 | `--faults readers,members --seconds 120` | 57,028 | 12 | 4.0 | 27 | None |

## Two trials of my own

Their scripts are not kept, and had no planted errors.

- **Java views and idle peers**, seed 4100020, 8.5 minutes. Four peers read as a user and plainly, two of them after 31 to 45 s of idleness each time, and a fifth subscribed as that user.
  The only relay was dead or frozen for 70 to 145 s at a time, and the writer, a storage node and the indexer failed. All 13,479 writes and 18,784 reads agreed with a model, and no read failed.
  2,318 of the reads were of values that had been kept for over five minutes.
- **Keys and long refusals**, seed 4100021, 2.9 minutes. Two callers sent 2,579 keyed swaps of long texts, in 12,819 calls, through 14 faults. None was lost, saved twice or saved after a refusal.
  Nine refusals were repeated without their values. The five that I looked at were each first given to a call with a limit of 100 ms, under a second before a transactor was killed or paused. That fits W257.

## The harness's changes since 4aad3429

I read these independently. None lets a lost write pass, or an answer that the manual forbids.

| Change | Against before | Against the manual |
| --- | --- | --- |
| Every answered read needs a row in the log of reads | Stricter | As strict |
| `unavailable` and failed health are excused while that log's disk fails | Looser, as the promise changed | As strict for reads. Nothing demands that health does fail, and it is excused from the fault's start, not after 4 s |
| A save after a conflict needs no mark of being sent anew, but must begin later and have the log's author | Looser in the first, stricter in the others | As strict as a record can tell |
| A client's stall while it connects is not counted | Looser, by that measured time, once | As strict |
| A 403 is judged as a final refusal | Stricter | As strict. One for another request under a used key is not judged |
| The hooks in `model.py` and `check.py`, and subscribers' texts outside ASCII | The same | As strict |
| Mistake 1: `policy` is dropped from writes' replies | Looser | The flag of a write is now not checked at all. 24 replies lacked it under a policy. They hold no facts |
| Mistake 2: `forbidden` in place of a failed lookup | Looser | As strict |
| Mistake 3: a cursor stays with its caller | Changes only the load | No cursor now passes between callers |
| Mistake 4: an admin may delete a withheld text | Looser | As strict as the manual, which was changed to say so. The load has no admin's swap of one |
| Mistake 5: stops of writes are timed on three peers of seven | Looser, only under a policy | It affects only the printed figure |
| Mistake 6: only a peer's own changes of rights bind its reads of the past | Looser | It would miss a peer that never waits its two seconds. The three records above also pass the earlier rule |
| Any `invalid` for a token's cursor is accepted | New | Looser: it does not ask whether rows moved. One of 190 cursors got it |
| `POLICY_NOT_TOLD` skips empty answers | New | It follows "every reply that holds facts" |
| `REFUSAL_NOT_REPEATED` | New | Stricter, since the manual now exempts a caller from whom something is hidden. So every run fails, which could hide a new failure of this kind |
| `lanes.txt`: three known issues' scripts must now pass, and eleven lanes are new | Stricter. None is gone | The scripts of C316 and C319 run only when named, so not in CI |
| `promise-list.md`, read in part | All 150 numbers remain, of 263 now | It follows the manual where that was narrowed, as in P13, P35, P93 and P97. It does not name C177 or C319, which are open. P146 named C177 before |
