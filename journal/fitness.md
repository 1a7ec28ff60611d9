# When a node is fit

[C189](bugs/C189-a-sick-keeper-stopped-trimming.md), [C190](bugs/C190-can-lose-beside-a-hung-disk.md) and [C191](bugs/C191-can-lose-across-a-cut.md) had one cause: a node that answered was taken to work. A node is now fit if it has lately synced a write of its own (`DiskProbe`), and reaches the nodes that it needs (`Fitness`).

## Options

These were judged by reasoning, and not measured.

| Option | Verdict |
| --- | --- |
| Go by the failures of real writes | An idle node makes none, and a hung write never fails |
| A sick keeper answers nothing, so that it is just like a dead one | Its copies may be the last. And with every disk full, no keeper could confirm a copy, so adding a keeper would free no room |
| Add fields to the heartbeat and the log's report | Messages are encoded by position, so 0.5.0 could not read them during an upgrade |
| A probe write, told through the existing `segments.room` and one new call | Chosen |

The probe overwrites one byte, so that it needs no commit of the file system, which the log's syncs would wait for. It therefore cannot see a full disk. That is judged from the free room and the last segment that was refused.

`can-lose` asks for a fresh probe and fresh greetings, since a fault may be a second old. Health waits 4 s for a disk and 10 s for links, so that a busy machine does not flap.

It does not ask whether peers reach the transactor, since most peers are inside applications and are not listed.
