# Telling a former group from the present one

[L30](bugs/L30-a-founder-with-an-old-cluster-file.md) and [L31](bugs/L31-founders-outvote-a-grown-group.md) showed that a minority of the present group can be the whole of a former one. On disks from that time its members agree with each other. Only nodes that joined later know better.

## Options

All were judged by reasoning, and only the last was built.

| Option | Verdict |
| --- | --- |
| A further case for two members | Three founders in a group of seven do the same |
| Members wait for every other storage node | One dead keeper after a power cut would need `recover`, which forks the database. The promises allow that keeper's loss |
| Each new writer hears from every other storage node | No failover while a zone is down |
| Mark in the cluster file who has joined the log | Files of 0.5.0 have no marks, and the file may be as old as the disk |
| Members hear from the nodes that they know of, and a client from those that it alone knows of | Chosen |

A member knows nodes from its cluster file, and from the keeper list on its disk. `member add` also names a node in a ref before it writes the file. Otherwise a node that is listed and not yet started would look like a sign of an old disk, and hold up the very command that adds it.

## Why one node may stay unheard

Within the stated counts, most of the present group is on sound disks. With three members or more, that is at least two nodes, and none of them is in the former group. So one of them answers. With zones they are in two zones, so a whole zone may stay unheard. The first version missed that ([C244](bugs/C244-a-restart-waited-for-a-zone.md)), and also left out peers ([S77](bugs/S77-a-peer-trusted-a-former-group.md)). Groups of one or two wait for every node, since they promise to outlast nothing anyway.

The exception is a group of three or more that was replaced entirely by one node. All its retired members would have to be started on old disks while that node is down, and the manual says to shut retired nodes down.

## What no rule can do

Suppose that every disk and cluster file in reach is from before the growth. Take a second history, in which the cluster was switched off at the moment of those copies. The nodes in reach have the same bytes and get the same messages in both. In the second they must start unattended, so they start in the first. So [growth is now limited](growth-limit.md), and these guards serve the clusters that grew earlier.

## When a former group has run

It cannot be kept from running, so it must do no harm when it meets the present group ([L42](bugs/L42-an-old-host-outranked-the-majority.md)).

| Option | Verdict |
| --- | --- |
| Set the journal aside on any news of a later generation | Built, and undone: L45 and C253 |
| Skip epochs and ballots at each change, so that the true ones rank higher | By reasoning: the former group's commits, chosen versions and trims have no rank. Clusters that have grown already would gain nothing |
| Set it aside only if it has higher epochs or ballots | By reasoning: both histories may have the same epoch, with different transactions |
| Hide it first, and set it aside on a voter's word | Chosen |

The argument has four steps.

1. A group has *left behind* an earlier one if a whole change began and ended between them. A change ends only on synced reports that most new members hold everything. So news of that is true even if its teller loses power, unlike the news of a change that has only begun (L45).
2. No quorum of the later group has rested on a journal that it left behind. Such a journal may therefore be ignored, and its member counts as one that lags, not as a lost disk (C253). If the disk was in truth put back, it is one of the counted old disks, as before.
3. A former group runs only after its members have restarted. So a journal is sound if the later group knows exactly the incarnations that it knows. Members learn no incarnation from one that was left behind, or it would vouch for itself. The test errs only toward hiding.
4. The mark that hides a journal is written before the later group is, so no power cut shows forked content under the new generation. The files are renamed only once a voter has answered, and the last is exchanged for the new state in one step.

If every member is hidden or empty, more disks were lost than the promises allow. They all wait, and `recover` makes the hidden ones show their journals again.
