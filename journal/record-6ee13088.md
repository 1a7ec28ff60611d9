# The record of 6ee13088 under faults

Every run had ten cores and `-XX:MaxRAM=12g`, and all but the first had `-XX:TieredStopAtLevel=1`. When I looked, during the first, the machine's host took 55% of those cores' time.
Checks of earlier runs and small trials shared them too. So these runs say little about the promises of time.

## The usual load

| Seed | Options of `run.py` | Calls | Faults | Result |
| --- | --- | --- | --- | --- |
| 6101 | `--faults failover --zones --seconds 96` | 175,281 | 8 | Failed. One query timed out, which was sent 0.2 s into the load, before any fault. It looks like C24. Writes stopped for 2.0 to 9.4 s |
| 6102 | `--faults spoil,backlog --zones --alone --seconds 130`, with `varve.unindexedBytes=6000000` | 154,295 | 5 | Passed |
| 6105 | `--faults network,random_one_way_cuts,split_with_writer_in_minority --importing --alone --no-watchers --seconds 150` | 167,059 | 9 | Failed with no violation. One planted error needs an answered read of a date, and the importing database had answered none |
| 6106 | `--faults zones --lulls --no-import --seconds 130` | 173,338 | 6 | Passed |

`run_values.py 6107 70` passed, with 8,771 calls and 7 faults.

## The load under a policy

These are runs of `run_rights.py --rate 150`. **All failed**, since each shows W258: once rights are enabled, a copy of a refused request gets `refused-before` if another caller sends it.
In the end each caught all 27 planted errors.

| Seed | Faults and options | Calls | Faults | W258 | Other violations, at first |
| --- | --- | --- | --- | --- | --- |
| 6201 | `zones`, `--no-import`, 90 s | 48,563 | 4 | 80 | 848, the model's mistakes 1 and 2 |
| 6202 | Five members. Resets, lost large packets, forgotten logs, and the further faults. `--alone`, 170 s | 94,896 | 5 | 150 | 149, after my own fault had hung |
| 6203 | Six faults of writers, storage and zones. `--lulls --no-import`, 150 s | 106,537 | 7 | 1,274 | Two slow scans, mistake 3, and one `RELAY_NOT_REJOINED` |
| 6204 | Five members. A replacement behind a cut, and `lose_packets`. `--alone --no-import`, 130 s | 64,145 | 6 | 117 | One slow scan, and mistake 4 |
| 6205 | `writers,spoil,late`, `--zones --relay-cache 1m`, 170 s | 74,909 | 20 | 154 | None |
| 6206 | `failover`, `--no-import`, 120 s | 51,927 | 10 | 95 | None. Writes stopped for 0.5 to 1.2 s, once mistake 5 was mended |
| 6207 | `storage,clocks`, `--log-members 5 --zones`, 150 s | 65,137 | 22 | 148 | Four `FALSE_CONFLICT`, and two of mistake 6 |

The further faults are not kept: one-way cuts that change about every second, members cut from each other while the writer is lost, and a member replaced while another is cut off.

- **6202.** My fault kept a keeper cut off until `member replace` had ended, but a drain waits for every keeper. The run stopped there, so the cut was never noted, and 147 reads behind it counted as failed between faults. One more was a slow scan.
- **The slow scans** read an attribute with no index, under a condition, and timed out after 3 s. Three of the four came before their run's first fault.
- **`RELAY_NOT_REJOINED`** is not traced. After `kill_everything`, app-1 was not on its own relay for 30 s, and went on answering. It was home by the end. Peers may leave a busy relay, and an app does not log its moves.
- **6207's `FALSE_CONFLICT`** are real, and were not repeated. Three keys were refused while every clock was a year behind, or within 5 s of their being set right. Their copies came 15 s later, after a takeover, and got `refused-before`.
  Since C186, replies expire by most members' clocks, which would explain it.

### The harness's mistakes

1. It took `"policy": true` for a part of a key's first reply. That flag tells of the call's own time.
2. It expected a failed lookup where a request also names an attribute that its sender may read nowhere. `forbidden` is right too.
3. The load gave a token's cursor to an app, which is another caller.
4. It forbade an admin to delete a note whose text is withheld. The manual forbids a `db/retractEntity` that reaches a hidden fact, but lets an admin name a withheld value's attribute.
   I settled that by reading `WriteGuard`, which allows it on purpose. The manual should say so.
5. It counted the time for which the load leaves a peer idle as a stop of writes, of up to 36 s.
6. It demanded rights as new as every write that the peer had acknowledged. The manual lets a read of the past stop waiting for those after two seconds. With every relay lost, two reads did, and used the policy that another peer had just replaced.

## `recover` under load

A script of my own lost a member of a local cluster, restarted another on its current or an old disk, recovered and replaced, while eight clients wrote and read.
Seed 6108 stopped at once, since it did not expect `recover` to refuse while nodes hold what would be lost. Seed 6109 got through two rounds.
In the third, no node served after `recover`, so that record was never judged. That is C299. Two smaller trials showed it too, one with two keepers lost and no member. It did not show with a founder lost, or in 0.5.0.
