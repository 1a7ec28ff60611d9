# What a commit costs its peer

## The problem

A peer's largest compiled unit was the whole path of a commit, inlined into the application's method: 0.5 to 1.2 s of compiling, in all of a machine's peers at about the same moment. A commit also allocated 11 KB.

## Method

[A small program](experiments/commit-cost/Commits.java) commits 20,000 transactions of about 22 facts from eight threads, in a peer's heap. Three builds ran at once against one cluster, on four crowded cores, three times, with `-XX:+LogCompilation`.

| Three runs | As it was | Fewer copies | And barriers (kept) |
| --- | --- | --- | --- |
| Bytes a commit | 11,116, 11,095, 11,128 | 8,458, 8,557, 8,490 | 8,549, 8,533, 8,542 |
| Compiling, ms | 1,795, 1,715, 1,975 | 1,752, 2,118, 1,656 | 1,538, 1,820, 1,360 |
| Optimized code, KB | 743, 766, 808 | 764, 784, 747 | 733, 735, 752 |
| µs a commit, without compiling | 122, 108, 104 | 120, 112, 100 | 139, 99, 102 |

**Fewer copies.** Nearly half of the bytes were arrays that grew. A request's buffer now starts at a kilobyte, and a buffer that grows for a large part leaves 64 bytes for what follows, where it used to double again. A key and a user are checked without being encoded, and two streams are loops.

**Barriers.** Encoding, starting and sending are [compiled apart](../modules/runtime/src/main/java/dev/varve/runtime/Outlined.java). In the run that was looked at, the path's largest unit fell from 37 KB to 19. Compiling fell by about a seventh, which is near the noise.

One barrier around the whole commit only moved the unit: it was then 40 KB, in the method handle's own code.

## What stands in the way

A commit's processor time did not change. At the full load a peer makes 6 commits a second beside 160 reads, so they are under 2% of what it allocates.
The largest part left is the sorted copy of a request, and its three copies as bytes. Encoding straight from the caller's data would need a second encoder that must agree with the first for ever, since a retry is known by its digest.
