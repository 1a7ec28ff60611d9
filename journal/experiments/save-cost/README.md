# What a transactor's save costs

See [the journal](../../commit-stops.md#what-a-save-does-to-its-process). Compile these against `varve.jar`, the simulated host and the test classes of `modules/tx`.
With a transactor's JVM flags, `dev.varve.tx.cache.SaveCost FOLDER 1` makes a file. `SaveCost FOLDER 9` then starts from it, and saves nine times.
