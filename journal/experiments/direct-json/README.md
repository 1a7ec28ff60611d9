# JSON straight from stored bytes

`direct.patch` applies to commit `27e5e28`. It is a sketch for timing: it works on one thread, and has no room for large
values. A wildcard pull copies stored strings and longs into JSON, with no `String`, `Long` or map entry between.
It also has the first form of the prefetch that was kept.

`Micro.java` goes on the class path of `testing/rivals` and `modules/server`. `-Ddir` names a running cluster that holds
the rivals' workload of 20,000 claims, and the arguments are the variants to time in turn:
`pull pullT encode encodeT direct directT jackson fast`. A `T` turns the prefetch on. The figures are in
[http-speed.md](../../http-speed.md).
