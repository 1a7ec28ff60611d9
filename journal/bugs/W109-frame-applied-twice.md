# W109: a peer whose application ran out of heap could apply a transaction twice

**Found by** a model that read `Follower` and `Chunk`.

**How it showed.** Only in a test of the part, which offers a frame twice: each later transaction's facts then had the number after their own. It was not shown on real processes, where it takes an
`OutOfMemoryError` at one of a few small allocations. Varve's own nodes exit on that error, but an application need not.

**Cause.** The follower outlasts such an error and applies the frame again. Novelty numbers frames by their places, and had already taken it.

**Fix.** A chunk allocates before it links a frame, and novelty passes over the frame that it has just taken.

**Cost.** None.

**Tests.** `NoveltyTest`.
