# Sparing the serial stage its sends

`hand-over.patch` has another thread encode and send large appends, and moves what the appender writes away from what readers use.
Apply it with `git apply`. [The journal](../../import-prefetch.md) has its figures.
