# What is left in the walk

[The journal](../../walk-cost.md) has the results. [`WalkCost`](../one-walker/README.md) makes `DATA` and times the walk. Give it `-Dchill=park` for the journal's cold figures.

```sh
java -cp NEW ListCost DATA OLD NEW    # the load's three queries
java -cp NEW FirstReads               # in the folder of a benchmark's cluster
```

`table.patch`, `one-loop.patch` and `second-walker.patch` apply to 009f7bfda, and `keywords.patch` to 1d25f4c1b.
