# Appending an import's frames on a second thread

`second-thread.patch` applies to `9e091cb`. While drafts stand, the serial stage only numbers them, and another thread
keeps the writer's summary and novelty. A transaction that must be judged again first waits for that thread.

It passes the tests of `tx` and `transactor` and 150 simulation seeds. [bulk-import.md](../../bulk-import.md) says why
it is not in the build.
