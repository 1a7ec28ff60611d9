# The limit on growth, tried

An independent try of [the limit on a log group's growth](growth-limit.md) and of the stricter salvage, from the manual, on real processes at 2153bb74.
A client wrote keyed transactions through most steps, and each check compared what it had been acknowledged with a `sync` query. None was lost.
The four cores were badly starved, and a command often took a minute.

## What was run

| Trial | Result |
| --- | --- |
| Move one member to three, once from this release and once from 0.6.0, with tokens, a policy, a revoked token and two refused keys | The policy and the revocation held. A saved key got its first reply, and refused keys `refused-before`, but for one call that met a change of writer |
| Start the old image after each move | It took writes that named no database. HTTP, a command and a Java peer that named the new one were refused. With the image on the new cluster's ports, a command said that another program had them |
| `member add --log` on one founder, on two, on a group shrunk from three to one, and for a sixth member, new or already a keeper | Each was refused, with its remedy |
| Three to five. Then two founders from images of three members, and again of four, with their cluster files, a transactor, a relay and a peer | They acknowledged nothing, even beside the third founder. The group went on when the rest started |
| Kill the command, a founder and the fifth member once that counts itself a member | The command, run again, finished the change |
| `recover`, `replace`, and two additions | The fifth member was refused until one of the remaining pair was replaced, as the manual says |
| Lose one of three for good, remove it, and add another | Three again |
| One member grown to three by 0.6.0, and opened by this release | It opened, and refused a fourth. A peer with the present cluster file served nobody beside the founder's image. After a move it could grow |
| Salvage an ordinary cluster, a restored one, a recovered one, and one restored from that | Each saved every acknowledged write. The first and third were restored and read, and the others judged by their last t |

Not tried: `up --storage` on an existing folder, nodes on other machines, zones, nodes of 0.5.0, a change by 0.6.0's command, and a salvage that must be refused.
A Java peer of the new cluster, with the image on its ports, gave no result in 70 s, and neither did its control. Three other kills came before or after the change that they were meant for.

## What was found

- [C357](bugs/C357-status-gave-an-all-clear-unasked.md): `varve status` gave no advice when it could not ask storage.
- The manual, the changelog and the help said that two members cannot grow. Two that are left of three can.
- The changelog lacked the new refusals of a fifth member and of a salvage.
- The steps of a move said that nothing is lost. The dates of its downtime are `lost-history` for good.
- A lead: with two or three founders retired, a `member` command twice ended as `unavailable` and named only the founders. One was 0.6.0's. Probably its 4 s ran out before a present member had answered. On calmer cores `member remove` passed with all three retired.

## The fault tests, read beside 0.6.0's

| Files | Verdict |
| --- | --- |
| The log's `Nemesis` and `MembershipSimulationTest` | Weaker: they had stopped calling the product's change of members. They now call it, and go round it only if it refuses |
| The simulation's `Model` and `Writers` | Weaker: any `refused-before` of a change of `db/index` passed. It now needs a call that can have been forbidden |
| `slow_newcomer.py` | Weaker: no newcomer was added to the log. One now joins three members |
| `FinalRefusalTest` | Weaker: four tests went with the stored words, though they also showed refusals to be final under a slow clock, whole when long, and prompt in a flood. They are back |
| `testing/faults`, and the checkers of `testing/promises` | As strict, except that a first request may be told `refused-before` if it had a cause itself. The product now does that when a peer resends |
| `GrowthSimulation`, `FormerKeeperTest`, the simulation's `Nemesis`, `Ledger` and `Rig`, and the other changed checks and lanes | As strict. `EarlierPeerTest` served only 0.5.0 |
| `DiskTest`, `FirstAnswerTest`, `FormerGroupTest`, `GroupChangeTest`, `GrownGroupTest` | As strict. What still applies of `EarlyReleaseTest` is in `PreviousReleaseTest`, to judge by the tests' names |
| `OneOfferTest`, `RandomOffersTest`, `RefusalsTest`, `PipelineTest`, `SlowWorkTest`, `BackPressureTest` and the transactor's smaller changes | As strict, without chains, words and 0.5.0. `OldRefusalsTest` now wants the words gone in 10 s, where it waited 11 minutes |
