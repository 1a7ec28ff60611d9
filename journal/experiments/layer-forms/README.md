# Other forms for a layer

See [A layer's bytes](../../layer-bytes.md). Each program runs from source, with `varve.jar` and `bench.jar` on its class path.

| File | What it does |
| --- | --- |
| `Sample.java` | Writes `claims.bin`: the claims that 1,500 reads of the full store would draw, with its ids and times. The others read that |
| `Forms.java` | Sizes of a claim as streams, with a dictionary, and as of one moment |
| `Short.java`, `Based.java` | Sizes and times of zstd over variants of the layer's own bytes |
| `Real.java`, `Past.java` | Sizes and times of whichever `PackedLayers` is on the class path |
| `Walk.java` | The time to unpack a claim and read all its values |
| `streams.patch` | The three streams, whole, on the commit before e2b2c31f. `-Dleast` is the smallest layer that takes them. Its test was never run, and it never ran in a cluster |
