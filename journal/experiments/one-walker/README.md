# The cost of a pull

[The journal](../../one-walker.md) has the results. `OLD` and `NEW` are class paths, each with a build's `varve.jar` and `bench.jar`, and these classes.

```sh
java -cp OLD WalkCost make DATA
java -cp OLD WalkCost turns DATA layers OLD NEW                            # hot, and with cold caches
java -cp OLD WalkCost turns DATA none,auditors,regional,excepting NEW      # under policies
java -Xmx450m -cp NEW WalkCost fresh DATA 40                               # 160 reads a second
```

`ScanCost`, `PolicyCost`, `RecordCost` and `Giants` say what they take. `plain-runs.patch` is the loop for runs of plain values, which gained nothing. It was written against a draft of `8a8d4318`.
