# A layer's bytes

## The problem

A read sent 8.3 KB [at full size](where-the-time-goes.md), against 4.0 on a small store. That is 112 MB/s from each relay, and all that its slower links carry.
The aim was half, with no more processor time or compiling in the peers. **A claim is now 0.78 of what it was, so that is missed.**

## Why

No store was needed to find out. [A program](experiments/layer-forms/README.md) made the claims that 1,500 reads of the full store would draw, with its ids and transaction numbers.

- **The claims are larger.** Large claims stay open longest, and ten years let that show. A claim that is read has 827 datoms, of which 607 hold, from 38 transactions. It took 12.5 KB, or 8.3 as of a past moment.
- **Each datom had its whole t,** in five bytes. That differs from one component to the next, so it also broke up what zstd could have matched.
- **The first member was not compressed,** for the sake of lists. It was 3.4 KB, mostly revisions.
- Text is 5.0 KB, and no less than 2.4 however it is packed.

## The options

Bytes are for a whole claim, cut into layers as a relay does. Times are against the old form's in the same process or beside it, which took 31 to 45 µs on a crowded machine. They move by a tenth.

| Form | Bytes | Unpacking | |
| --- | --- | --- | --- |
| The old one | 12,485 | 1 | |
| The first member compressed too | 9,980 | 1.35 | |
| That, with a trained dictionary | 8,930 | 1.3 | Every peer and relay would need the same one |
| That, with a table of the layer's times | 9,340 | 1.05 | |
| **Times counted from each entity's first, and all compressed** (kept) | **9,709** | **0.9 to 1.0** | 9,200 if heads and smaller layers were compressed too |
| Both the table and that | 8,580 | 1.0 | Simulated like the 9,200. A merge renumbers, and a list of claims grows by 8 bytes for each |
| The table, shared keywords, short refs and instants, and text apart | 7,970 | 1.1 | Simulated. Values would no longer be in the one encoding |
| Three streams, with no knowledge of types | 8,110 | 2.2 to 2.8 | |
| Three streams, by type. Built whole | 8,315 | 1.6 to 1.8 | 290 lines, and one more method for each peer to compile |
| Its loop written with eight-byte copies | 8,010 | 1.33 | |
| Only what holds at the read's t | 6,140 | Not timed | The relay would unpack, cut and compress for each read, about 100 µs by the figures here, and the peer could cache nothing |

**The guess was that streams would halve a claim at no cost,** since zstd would have less to undo. They do reach 6,400 with every layer compressed in two frames. But putting a datom back takes 25 to 37 ns, most likely in mispredicted branches, which is more than zstd saves.
They cost a peer about 5 µs for each KB that they save. That may be even where bytes go through a tunnel, and is a loss on one machine.

## What was kept

An entry's time counts from its entity's first in the layer. Most then take one byte, and components of one kind look alike. The walker reads one more number for an entity and a shorter one for each value.
A layer is also 12% smaller in a peer's cache, and in the replies for closed claims, which are not compressed.

Unpacking a claim and reading all its values took 96, 95 and 90 µs, against 104, 93 and 95 side by side.

A relay keeps a plain copy of a compressed layer's first member, which it does not send. So its own memory for a claim is about the same as before.

| Layers are compressed from | Bytes | Claims of up to 400 datoms: bytes, and µs to unpack in two runs |
| --- | --- | --- |
| The old form | 12,485 | 3,536; 6.6, 6.5 |
| 2,048 bytes | 9,517 | 2,660; 9.5, 8.1 |
| 2,560 | 9,565 | 2,743; 9.2, 6.8 |
| **3,072** (kept) | 9,709 | 2,859; 5.8, 6.3 |

A read of the past gets whole layers, so up to twice what it needs. Closing a layer at half the size of all before it saved nothing: 8,378 bytes against 8,394, at the load's mix.

## What is left

By arithmetic a read at full size is now about 6.7 KB, or 90 MB/s from each of six relays. That was not run, and [the scaled store](long-lists.md#in-all) does not confirm it: there it was 3.2, 3.7 and 3.0 KB against 3.4, 3.8 and 3.5.
Its two reading peers hold a far larger share of the open claims, and each run meets other busy ones. Of the 6.7, about 0.7 KB is histories, whose rows are sent plain, and 0.4 closed claims.
The next step that costs peers nothing is more relays with fewer cores each. After that come the streams, for a cluster whose links are scarcer than its peers' cores.
