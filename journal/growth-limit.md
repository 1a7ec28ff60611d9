# Limiting a log group's growth

A host that ran from an image of the time before its group grew acknowledged writes that were later given up ([L55](bugs/L55-a-former-groups-writer-was-believed.md)).
[No rule can tell](former-groups.md#what-no-rule-can-do) such an image from a cluster that was switched off. Former groups had had about 70 bugs, and each fix added a guard.

## Options

| Option | Verdict |
| --- | --- |
| A further guard | The image's processes get the same bytes in both histories, so there is none |
| A group never changes its size, and `recover` becomes a restore | By reasoning it is sound, and about 2,000 lines would go. But every recovery would cost a restore, and clusters that have grown still need the guards |
| Refuse growth only if the founders are fewer than three | The first plan. It misses all but the first row below |
| Refuse a change after which a former group could run within the promised counts | Chosen |

## The argument

A restarted member votes once it has heard every member, or enough voters that no majority is without them. So a former list runs again only if all its members answer as members of it.
One with a retired node cannot, since those stay stopped. Otherwise each member must be on an old disk, or have missed every change since.
A group of n may have (n − 1) / 2 old disks. So **more than that many members of each former list that is still whole must have a later group on their disks.**

| Sequence | What it would allow | Now |
| --- | --- | --- |
| 1 or 2, then more | L55 | Refused. Two founders could safely become three or four, but one rule is easier to state |
| 3, 1, 3 | The lone member's image | A lone member never grows |
| 3, 5, 7 | Three founders on three old disks | Five is the most |
| 3, 2, 5, as after `recover` and two additions | The pair on two old disks | The fifth is refused until one of the pair is replaced |
| 3, 4, 5 while a founder is down | Two old disks, and the founder that never heard | The fifth waits until each founder has saved the present group |
| 2, 3 or 4, 5 while a member misses the news | The same, since a change could end once half of the old list knew | A change that only adds ends once enough of the old list has shown it from its disk |
| `member add --log` of 0.6.0, during an upgrade | Any of them | An upgraded member refuses its ballot. A group of one or two needs every member's vote |

The last three were not in the plan. The argument first counted only old disks, and forgot that a member which is down is no fault beside them.

`GroupHistory` holds the rule. Each change first saves the lists so far in the ref `varve/log-group-history`. The check is in the operator's command, where the change is proposed.

**Rejected, by reasoning.**

- Members could refuse to accept a list that is too long. But a member of 0.6.0 would accept it, and every later proposer must then finish that value, which the others would refuse for ever. Refusing the first phase, by the caller's release, leaves nothing behind.
- A growth could wait for every old member before it ends. One that died in the middle could then never be replaced.
- The generation and the known incarnations show whether a group has ever shrunk, with no new ref. That would bar every recovered cluster from five for good.

## Limits

- 0.6.0 stored only the founders and the last change. If such a group went down to one and back in two steps, `varve status` cannot see it. The upgrade step names that case.
- While most members run 0.6.0, its commands can still grow the group.

## What could not go

Almost no code served only growth from one or two. A lone member is still replaced, which needs the welcome of newcomers and `LoneMarker`.
`Growth`, `GrowthGuard`, `Outsiders`, `BeliefCheck` and the hiding of journals guard the clusters that have grown already. They can go in the release that refuses such a cluster. With [the refusal of 0.5.0](one-release-back.md), the main source gained 467 lines and lost 380.

## Tests

`MembershipSimulationTest.noFormerGroupOfThoseThatAreAllowedAcknowledgesAWrite` tries random changes, and then starts every former group on the old disks that are allowed. `GrowthLimitTest` has the rows above. Each part of the rule was taken out in turn:

| Without | Seeds of 60 in which a former group acknowledged a write | Failures among `GrowthLimitTest`'s 16 |
| --- | --- | --- |
| Any check before a change | 22 | 11 |
| The check of former lists, with the limits of size kept | 2 | 4 |
| The wait for a founder that is down | 0 | 1 |
| The wait at the end of a change | 0 | 1 |

So the last two rest on reasoning: their tests show the wait, and no lost write. The random runs never lose a member in the middle of a change.
With the whole rule, 300 seeds of each of that class's five tests passed. So did 150 seeds of `bin/simulate`, and with `--growth` 60, and 20 from seed 1,000,000.

Tests of the guards now grow their groups by the step that follows the check, as 0.6.0 did: `Rig.changeAsBefore` and `EarlierGrowth`.
`lone_member_killed_as_it_grows.py` now replaces the member, and `slow_newcomer.py` adds a keeper.

The older checks `founder_with_old_cluster_file`, `grown_group_old_disk`, `grown_log_group` and `two_founders_on_old_disks` grow a group of one or two, and are void.
