# The record of e433ccbf under tangled faults

Made by a model that had not written the code. Seven runs recorded 504,762 calls and 228,359 transactions, under 70 faults.
**No acknowledged write was lost, and no read had a wrong answer.** Three runs failed, and one of those showed a new bug, W218, which led to S74.

The harness and checker were an earlier tester's copy of testing/promises, with six new faults. The second load, `xrun`, has search, dates and a changing policy.
Every run had ten cores and `--c1`, which leaves out the optimising compiler. None was run again.

## The new faults

Together they are the group `tangles`.

| Fault | Does |
| --- | --- |
| `cut_two_zones` | Cuts two zones from each other, while the third reaches both |
| `members_cut_from_each_other` | Cuts every link among the log members, and then kills or pauses the writer |
| `bridge` | Gives each transactor and indexer a majority of its own. The two share one member |
| `flapping_links` | Makes another random cut every 0.4 to 2.2 s |
| `stutter_everything` | Pauses every node but the peers at random, for 20 ms to 4 s |
| `crash_roulette` | Keeps killing or pausing a storage node, a transactor, an indexer and a relay, side by side |

## Runs

| Seed | Load and options | Faults that ran | Calls | Transactions | Planted errors caught | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 910101 | `run`, 150 s, rate 200, zones, five members, relays of 1 MiB | Four kinds of lost packets, late retries, a relay's and a writer's files spoilt, a paused peer, a killed indexer | 75,993 | 36,742 | 82 of 82 | Passed |
| 910102 | `run`, 170 s, rate 200, zones | `tangles`, beside faults of readers | 84,458 | 41,900 | 82 of 82 | **Failed:** 12 `OVERDUE` |
| 910103 | `run`, 170 s, rate 150 | Growth to five members, two replacements and `crash_roulette`, each beside flapping links or reset connections | 76,425 | 37,280 | 82 of 82 | Passed |
| 910104 | `xrun`, 130 s, rate 150, zones, five members, relays of 1 MiB, lulls | `tangles`, beside faults of readers | 95,587 | 36,591 | 152 of 152 | Passed |
| 910105 | `run`, 150 s, rate 150, zones, five members | Lost power, a hung and a full disk, old disks with clocks set back, two forgotten logs, a wiped zone, jumps of clocks | 66,884 | 34,487 | 82 of 82 | **Failed:** 3 `HEALTH_WRONG`, 3 `OVERDUE` |
| 910106 | `run`, 130 s, rate 150, zones, importing, relays of 1 MiB | Empty disks beside reset connections, `bridge`, `crash_roulette`, a zone cut off, everything killed | 62,861 | 29,583 | 81 of 82 | **Failed** its check of planted errors, with no violation |
| 910107 | `xrun`, 100 s, rate 150, zones | A zone killed and paused, an old disk beside flapping links, spoilt files of relays, a writer and an indexer woken after being replaced | 42,554 | 11,776 | 92 of 92 | Passed |

Other small clusters shared the cores during parts of 910103 to 910107. Time ran out in 910101 before its faults of zones came up.

## The failures

- **`HEALTH_WRONG` in 910105 is W218.** A peer lacked an acknowledged transaction for over 10 s, and said that it was healthy, with a basis 0 s old. Members that had forgotten their logs counted toward the quorum that vouched for it.
  A script repeats that with three members. The same answer renews the policy's lease, so a withheld fact is shown past the five minutes (S74).
  The first script passed twice, wrongly: the peer got the write after all, most likely because the kernel delivered the dead writer's append once the cut ended. It now keeps that link cut, and has a control for it.
- **`OVERDUE` in 910102** all came during `starve_readers`. The longest call took 10.9 s of 5. That is C24.
- **`OVERDUE` in 910105** was three refusals on one peer, 0.1 to 0.2 s late, while nodes were starting on shared cores. It is most likely C24, and was not traced.
- **910106** had no call at its start in which to plant an `OVERDUE`. So its own check of that promise is unproven.

## Beside the record

| Trial | Result |
| --- | --- |
| Three runs of a new load and model, two of them with 47 faults in all. It changes indexes, uniqueness, cardinality and components, and has long values, decimals, tuples, facts on transactions and a family of 270,000 facts | 16,061 reads, with and without relays, agreed with a replay of the log. Four pulls were `too-large`, and were not traced. This checker had no planted errors |
| Runs merged and deleted under 14 slow streams, of all four indexes | Ten reads resumed in newer runs. Every stream equalled a later one, byte for byte |
| Every copy of every run deleted, with everything restarted. Then two of three storage nodes killed | Writes resumed after 22 s. The 14 streams were the same again |
| Reading the code, and trying what it suggested | C235, C238 and C241 |

## Each promise

This is what the seven runs checked. "In part" means only some clauses, or only some of the faults that the promise names. Nothing in that column was seen broken in the record.
Outside the record, P153 (C235), P194 (C238), P89 (C241) and P122 (S74) were shown broken, and C235 and W218 touch P3.

| Section | Checked, and held | In part | Broken | Not checked |
| --- | --- | --- | --- | --- |
| Durability and order | P1, P4, P5, P6, P9, P10 | P2, P3, P7, P11, P154 |  | P8, P12, P151, P152, P153 |
| Answers | P13, P15, P16, P17, P18, P19, P21, P22 | P14, P23, P65, P68, P155 |  | P66, P67, P156, P157, P158, P159, P160, P161, P162 |
| Values, schema, dates and time zones |  | P77, P169 |  | P71, P146, P163, P164, P165, P166, P167, P168, P170, P171 |
| Retries and refused keys | P24, P25, P26, P28 | P27, P74, P93, P178 |  | P29, P75, P172, P173, P174, P175, P176, P177 |
| Transaction functions |  |  |  | P76, P95, P179, P180, P181, P182 |
| Time limits, and going on | P35 | P31, P32, P33, P34, P36, P38, P41, P87, P89 | P30 | P39, P61, P88, P90, P150, P183, P184, P185, P186, P187 |
| Relays, hedging and overload | P20, P37 | P191, P192, P193, P194, P195 |  | P144, P145, P188, P189, P190, P196, P197 |
| Memory | P43 | P200 |  | P42, P44, P69, P70, P198, P199 |
| HTTP |  |  |  | P73, P201, P202, P203, P204, P205, P206 |
| Java | P45 | P63, P208 |  | P62, P64, P72, P91, P207, P209, P210 |
| Python |  |  |  | P137, P138, P139, P140, P141, P142, P143, P211, P212 |
| Imports | P46, P47 | P215, P217 |  | P48, P213, P214, P216, P218, P219 |
| Backup and disaster recovery | P49 |  |  | P80, P103, P104, P105, P106, P107, P108, P109, P110, P220, P221, P222, P223 |
| Forks, and naming the database | P50 | P94, P227 |  | P81, P224, P225, P226 |
| Zones |  | P96, P97 |  | P98, P99, P100, P101, P102, P228 |
| Audit | P51, P52, P54, P55 |  |  | P53, P82, P86, P229, P230, P231, P232, P233 |
| Credentials |  | P57, P84 |  | P56, P58, P59, P85, P234, P235, P236 |
| Sign-in |  |  |  | P111, P112, P113, P114, P115, P237 |
| Rights and withholding |  | P116, P117, P118, P120, P238, P241 |  | P119, P121, P122, P123, P124, P147, P148, P149, P239, P240, P242, P243, P244 |
| Full-text search |  | P125, P126 |  | P127, P128, P129, P130 |
| Extracts |  |  |  | P131, P132, P133, P134, P135, P136, P245, P246 |
| Upgrading |  |  |  | P60, P247, P248, P249, P250 |
| Monitoring, commands and the console |  |  | P40 | P78, P79, P83, P251, P252, P253, P254, P255, P256 |
| Size and speed |  |  |  | P92, P257 |
| Stated at 8a3900f3, and never withdrawn |  |  |  | P258, P259, P260, P261, P262, P263 |
