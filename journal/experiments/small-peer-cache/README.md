# A small cache for what a peer copies from its relay's file

What can be copied in microseconds may not be worth keeping in a heap whose collector must move it. With `-Dcopies=4194304`, this
patch keeps such copies in 4 MiB of their own, and not in the peer's 96 MiB. `small-peer-cache.patch` applies to commit `b6f42565`.

It was no clear gain, so it is not shipped. [The entry on shared files](../../shared-files.md#the-peer-still-caches-what-it-copies) has the figures.
