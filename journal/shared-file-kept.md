# Does the shared file still earn its place?

Peers on a relay's machine read its cache as a file. That needs native calls and about 1,000 lines, and does nothing for peers on other machines.
The rule was set beforehand: delete it if reading by calls ("apart") is within a fifth of reading the file ("beside"), both in cost and in p99.

## Method

`48d812ae` ran in both layouts in turn, three times each, on an idle 32-core AMD EPYC virtual machine. [A patch](experiments/shared-file/pinned-beside.patch) let the peers read the files and kept their pinning.
There were 75 reading peers, three relays, 3,000 tx/s and 500,000 open claims. The relays held nearly all closed claims too.

```sh
bin/bench run store --facts 115000000
bin/bench run full --facts 115000000 --warmup 130 --ramp 60 --stage 30:3000:6000 --stage 50:3000:12000
```

| Runs 1, 2, 3 | Apart | Beside |
| --- | --- | --- |
| Whole claim p50 at 6,000 reads/s, ms | 0.82, 0.79, 0.83 | 0.40, 0.42, 0.41 |
| p99 | 6.9, 6.3, 5.5 | 4.0, 4.6, 4.0 |
| p99 from 20 to 50 s after the rate doubled | 17.5, 40.5, 87.0 | 6.2, 7.6, 8.8 |
| Peer, µs a read at 6,000 | 703, 616, 686 | 686, 684, 666 |
| At 12,000 | 636, 732, 884 | 568, 609, 645 |
| Relay, µs a read over both rates | 325, 324, 333 | 196, 231, 229 |

No read failed, no answer was wrong, and every audit passed.

## Decision

**The file stays.** Peer and relay together cost only 3 to 39% more apart, but the p99 is 36 to 73% higher at the lower rate, and the median is twice as high.
The guess had been that packed replies would close the gap.

## One run that collapsed

The same build ran `full --warmup 240 --ramp 60 --seconds 120` once, apart, on 200 million facts and another 32-core machine, whose host took 1.5 cores.
There a claim's call cost 711 µs, twice as much, and the peers' 14 cores were full. The median was 176 ms, and 2,058 of 1.4 million reads failed.
Compiling was only 138 µs of a read's 1,078. So a longer warm-up is no cure: a machine at half speed needs a cheaper call.

## Deleted after all

The target's layout has no peer on a relay's machine, so the file never served it. And the gap above was the peers' long path for a call, which [has been replaced](../docs/internals/read-path.md).
So the file went, with about 2,000 lines: its table, dates and news, the peers' reader, the mapping and sweeping of `/dev/shm`, and `--cache-group`.

Families stay outside the heap, in private memory. Nothing else can write there, so the two checksums of each layer and the one of each directory went too.
The directory's checksum had a second job: it told a directory from an earlier one in the same page. A serial number does that now.
The saved cache's format changed with the header, so the first relay of an upgrade loads from storage.

[A patch](experiments/shared-file/README.md) brings it back.
