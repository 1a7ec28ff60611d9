# A family that is ready to send

## The problem

Six relays are to serve 80,000 reads a second. To answer for a claim that it held, a relay looked the number up in the runs, copied the
family into layers, decoded its refs to find the parties, looked those up too, and encoded everything again. Numbers and parties lived in the heap,
at about ten objects each, and every held family had eight more. A mixed read took 9 to 12 KB, and a test machine sends 145 MB a second.

## How to cut and compress

[`Layouts`](experiments/packed-families/Layouts.java) replays an eighth of the families of `store quick`. After each write it reads the family whole, and as of an earlier write.
These rows are of the families with 40 writes or more, which are about as large as open claims at full size. Each is one run in a tight loop on a crowded machine, so trust the bytes more than the times.

| Codec | First member | A layer is full at | Whole, bytes | Past, bytes | Layers | Write, µs | Unpack, µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| None (before) | | Never | 17,950 | 16,446 | 2.0 | 4.5 | 0 |
| None | | 4 KiB | 17,998 | 11,528 | 3.8 | 3.0 | 0 |
| LZ4 | Compressed | Never | 12,414 | 11,268 | 2.0 | 13.8 | 6.1 |
| LZ4 | Plain | 4 KiB | 13,795 | 8,877 | 3.8 | 6.2 | 4.4 |
| zstd 1 | Compressed | Never | 10,478 | 9,491 | 2.0 | 22.4 | 20.4 |
| zstd 3 | Compressed | Never | 9,917 | 8,964 | 2.0 | 28.1 | 22.6 |
| zstd 1 | Compressed | 4 KiB | 10,862 | 6,924 | 3.8 | 16.2 | 26.6 |
| zstd 1 | Plain | Never | 11,538 | 10,443 | 2.0 | 19.1 | 16.8 |
| zstd 1 | Plain | 8 KiB | 11,666 | 8,186 | 2.8 | 13.4 | 18.5 |
| **zstd 1** | **Plain** | **4 KiB** | 11,906 | 7,644 | 3.8 | 12.1 | 20.2 |

- **The guess was a half or a third of the bytes. It is two thirds.** Much of a claim is UUIDs, amounts and varied text.
- **Leaving out what is after t gained next to nothing** while each layer was four times the next, because the oldest held nearly everything. Layers that stop merging gain as much for past reads as compression does.
- **zstd, not LZ4.** It costs a peer 16 µs more for 1.9 KB less. On loopback LZ4 would win. A relay's link is the harder limit, and peers have zstd already. Neither was run over a real network.
- **The first member stays plain,** for a tenth more bytes. A worklist reads a few values from each of a hundred claims, which would otherwise take 2 ms of unpacking.
- **Only layers of 2.5 KiB are compressed.** The table has 1 KiB. Raising it cost 2% more bytes for these families and 7% for all, and cut a write from 15.5 to 11.1 µs.

## The rest of the design

**A header for each family** lists its layers, the first 16 families that it names, and the hashes of its first member's unique values.
It lies outside the heap with the layers. Two tables of longs find it, by family and by value, so the store has no object for a family.
A reply still makes a few short-lived ones, by parsing the header.

**A holder is a hint.** The relay cannot tell who held a number before its present holder. So it sends the family in place of the number's history, and
the peer checks that it has the number at t. Only a read from before the claim's birth, or of a number that moved, takes a second call.
Components' keys have no hints, since there would be 25 million.

**Parties are in the same store,** under the same rule of being always current. That deleted the small families of the shared file's table, which had a rule of their own.
A peer that holds part of a claim is sent only the parties that were named since.

**Eviction takes the oldest of 64 samples,** in place of a linked list. A party counts as used when a claim that names it is sent.

**A key that a peer asks for a second time is sent to its end.** Cutting it again would cost a call for each new t. The other rule was not run.

## Measured

[`Claims`](experiments/packed-families/Claims.java) reads the claims of `store quick` at random through one relay, half of them in the past, with no writes.
These are reads 30,000 to 45,000, once for each build, on five cores of a machine with a load average near 100. The relay's time is its whole process's, and it was still compiling.

| | Relay, µs | Peer's thread, µs | Bytes |
| --- | --- | --- | --- |
| Before | 264 | 80 | 5,073 |
| Packed, compressing from 1 KiB | 57 | 55 | 3,258 |
| Packed, compressing from 2.5 KiB (kept) | 91 | 80 | 3,563 |

The last two rows should cost the relay the same, so their difference shows the noise. The look-up, the list of names and the copying landed together, and were not timed singly.
These claims are a third of the full size, so **4 KB a read is not shown** at full size. The table above suggests 5 to 7.

## What it costs, and what is left

**A mixed read is no cheaper for the relay.** With 75 peers at 9,000 reads/s, three runs of `d0ee893b` took 320 to 347 µs a read, against the baseline's 333 to 357. Bytes fell from 8.5 to 4.4 KB.
That build also runs queries in the relay. In one profile at a far lower rate, copying held claims was 1% of the process. Compiling was 23%, sockets and TLS about 22%,
following 15%, queries 11%, fetching from runs 6% and collecting 5%.

- **Following is no cheaper, and may be dearer.** At 1,000 tx/s on those cores, the feed's thread took 73 to 86 µs a transaction. The old one took 34, in one run that was overloaded and so had larger batches.
- A family of 30 KB lies in 5.3 runs of pages, where it was under 4. A peer that reads the shared file makes a system call for each.
- Closed claims, authors and the refs to a party still go through the heap's cache and the runs. In a profile of mixed reads they were most of what `Multiget` did.
- The old generation's collection was not measured, since it shows only in a large heap that has filled.
