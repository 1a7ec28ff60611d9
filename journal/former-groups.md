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

Suppose that every disk and cluster file in reach is from before the growth. Take a second history, in which the cluster was switched off at the moment of those copies. The nodes in reach have the same bytes and get the same messages in both. In the second they must start unattended, so they start in the first. This is an assumption in docs/promises.md.
