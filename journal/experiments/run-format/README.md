# Experiments on the format of runs

These apply to commit 7e047b5. [run-format.md](../../run-format.md) has the results.

| File | What it is |
| --- | --- |
| `RunBench.java` | Puts the standard load through the transaction rules, then writes, flushes, merges and reads runs over storage in memory, and checks each read |
| `one-frame.patch` | Compresses a block's columns together, not one by one |
| `comparison-sort.patch` | Sorts frames by comparison, with rows left in log order |

The other variants change one constant: `LEVEL` and `SHORTEST_WORTH_COMPRESSING` in `Columns`, and
`MAX_INLINE_BYTES` in `LongValues`.

With the classes of `index`, `db`, `tx`, `oracle`, `memstore` and their dependencies on the class path:

```sh
java -Xmx12g -Dmerge=true --enable-native-access=ALL-UNNAMED -cp "$CLASSES" RunBench.java frames.bin 20000000 8192 8192
```

The arguments are a file of frames, the facts to generate if it is missing, and block sizes. The first
size also warms the JIT, so give it twice.
