# Other splits of a peer's cache

`variants.patch` applies to commit `78344c8`. It makes `bin/bench caches` compare seven splits of 192 MiB between
families and blocks, among them blocks alone. An odd size for the block cache keeps the blocks of large
families, as the first version did. The figures are in [read-path.md](../../read-path.md).
